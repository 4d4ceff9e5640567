# `tessellate checkpoint` confirmed work that had been undone

**Showed.** A node was lost while the command waited. It said "committed" of a checkpoint that had none of the work done before it.

**Cause.** An order outlived any number of recoveries, and was answered with no regard to them.

**Fix.** When a job goes on after a failure, every waiting `checkpoint` fails, and names the checkpoint that the job went back to. A waiting `drain`
or `join` is still carried out, and its answer tells of the failure.

**Test.** `tests/bugs/cases/checkpoint-confirms-work-that-was-undone`.

**Cost.** `tessellate checkpoint` fails if it is given during a recovery.
