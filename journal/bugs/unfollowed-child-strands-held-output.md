# A job's last output was never released

**Showed.** A child had run a set-user-id program, and the launcher was killed while it released the job's last output. Each `resume` gave 125, and none of the rest.

**Cause.** [The refusal to vouch for unseen files](finished-job-vouches-for-files-it-never-saw.md) came before the release. Nothing that the user does can lift it.

**Fix.** The files that are known are checked first, as before. Then the output is released and the exit recorded, and only then is the status refused.

**Later** the case needed `TESSELLATE_TRUST_ROOM`: the job [halted for that child's sake](unfollowed-child-hides-its-full-quota.md) when the output took room, up to 2 s after the child had ended. That guard now ends with the last descendant, before the program can hear of it, and the case does without the variable again.

**Test.** `tests/bugs/cases/unfollowed-child-strands-held-output`.
