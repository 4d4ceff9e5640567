# `enlarged-pipe-never-ends-its-command`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** REGRESSION. The program starts `seq 100000` (589 kB), works past a checkpoint, makes the pipe 1 MiB with F_SETPIPE_SZ, waits for the command and then reads. That works natively and at 10ef0cda. Now the `wait` never returns, with no word.

**Cause.** streams/src/feed.rs `bytes_ahead` takes a quarter of the guest's pipe for its native size, also once the guest has set that itself. So the command stays ahead, and origin/src/process/ran_ahead.rs `tell_end_when_due` has no limit when `surely_waits_for_room`. Only read.

**Fix.** A feed keeps the size that its pipe would have on Linux. `F_SETPIPE_SZ` at either end changes that, and `F_GETPIPE_SZ` gives it.

**Cost.** `SavedFeed` has a new field. Once all of the output is in the program's pipe, that shows its real size, which is four times as large.

**Test.** `tests/bugs/cases/enlarged-pipe-never-ends-its-command`.
