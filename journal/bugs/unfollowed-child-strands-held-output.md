# A job's last output was never released

**Showed.** A child had run a set-user-id program, and the launcher was killed while it released the job's last output. Each `resume` gave 125, and none of the rest.

**Cause.** [The refusal to vouch for unseen files](finished-job-vouches-for-files-it-never-saw.md) came before the release. Nothing that the user does can lift it.

**Fix.** The files that are known are checked first, as before. Then the output is released and the exit recorded, and only then is the status refused.

**Test.** `tests/bugs/cases/unfollowed-child-strands-held-output`.
