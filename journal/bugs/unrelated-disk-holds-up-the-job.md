# A disk that the job never touched halted it

**Showed.** A job that had run a child ended with 125, because another disk of the machine had failed. One that stood still would have held it for ever.

**Cause.** [After a child](childs-output-lost-with-power.md), every disk was synced as if it were the job's.

**Fix.** Those that the job is not known to use are synced by a helper process, which is waited for as long as the disk completes writes. After an
error or 15 s of standstill (two minutes where writes cannot be counted, as on btrfs) the job goes on, with a warning.

**Test.** `tests/bugs/cases/unrelated-disk-holds-up-the-job`.

**Cost.** What a child wrote to such a disk might be lost. So the disk is now [searched first](childs-output-on-a-failed-disk-is-confirmed.md).
That leaves a child which could not be followed, and a stuck disk whose search is stuck too.
