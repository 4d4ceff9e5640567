# Another user could keep a rollback from being noticed

**Showed.** Another user made `/var/tmp/tessellate-state-UID`. The job's file system later went back to a snapshot, and the job ended with its lines twice.

**Cause.** That directory was rightly refused, but then no witness was kept at all.

**Fix.** It takes another name if its own is taken, as a mirror does. Both use `ours::untaken`.

**Test.** `tests/bugs/cases/stranger-switches-off-the-machines-witness`.
