# `remove` discarded another directory's job

**Showed.** Removing a backup of a running job's directory killed that job. Removing a finished job discarded a later one that used the same key in etcd.

**Cause.** `remove` acted on whatever the directory led to, with none of the checks that a takeover makes.

**Fix.** `remove` clears only the directory itself if the record holds another job, if the seal shows a copy, if the job last ran from another directory that is still there, or if a store has witnessed a later revision.

**Test.** `tests/bugs/cases/remove-discards-another-job`.

**Cost.** Removing a directory that was moved to another file system leaves the checkpoints on the nodes' own disks, and says so.
