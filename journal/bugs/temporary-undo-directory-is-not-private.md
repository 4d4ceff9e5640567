# The temporary undo directory was not private

**Showed.** Under `umask 002`, a member of the group swapped the undo directory, and had the job empty a private file.

**Cause.** The temporary directory took its mode from the umask.

**Fix.** It is made with mode 0700. The undo directory passes `ours::check` when it is made, and before each epoch.

**Test.** `tests/bugs/cases/temporary-undo-directory-is-not-private`.
