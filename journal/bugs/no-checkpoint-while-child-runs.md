# no-checkpoint-while-child-runs

**Showed.** A program read its input from `popen` for as long as it worked. No checkpoint was taken in all that time, and the loss of a node halted the job.

**Cause.** A checkpoint cannot hold a running program, and this one could not end until the job had read all of its output.

**Fix.** When a child holds up a checkpoint, each pipe that children only write and the job only reads gets a spool in its middle (`crates/origin/src/files/feeds`). The child runs to its end,
and checkpoints hold its status and what the program has yet to read. So the job can also be stopped and resumed elsewhere. To keep the child alive through a rollback would not
allow that, and would be wrong if it used a file of the job's.

**Left open.** A child that is slow for other reasons, or has more output than the spool may hold, still delays checkpoints: `no-checkpoint-while-child-computes`.
So does one whose pipe is in an epoll set, or is open for reading in another child.

**Test.** `tests/bugs/cases/no-checkpoint-while-child-runs`, and `large-piped-input-has-no-checkpoint`.

**Cost.** The unread output takes room in the undo directory, up to an eighth of what is free there or the size of the job's memory, and twice in the stores.
A child that the program gives up on may have run further than on Linux, and then ends well and not by `SIGPIPE`.
