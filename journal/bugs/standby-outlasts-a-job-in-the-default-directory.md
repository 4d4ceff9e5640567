# `standby-outlasts-a-job-in-the-default-directory`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** a job over ssh has the default directory, and `resume DIR --standby` waits beside it. The program ends with 0. The standby waits for ever.

**Cause.** the launcher deletes a default directory just after it records the exit (`discard`, crates/tessellate/src/venue.rs). The standby looks every 200 ms, misses that record, and takes the lack of one for a job that is yet to start (`stand_by`, crates/launcher/src/resume.rs:403). Read, and the control confirms it. By reading, it also misses the end if `remove` or the next `run` follows at once.

**Fix.** A standby leaves a mark in the job's directory, and the launcher keeps the directory until that has gone.

**Test.** `tests/bugs/cases/standby-outlasts-a-job-in-the-default-directory`.

**Cost.** The launcher ends up to 20 s later if such a standby was killed.
