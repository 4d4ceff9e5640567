# `nodes-pass-for-the-programs-children`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program tidies up in a usual way: a command sends SIGKILL to the children of its pid. Natively that ends its one helper, and it goes on. Here the launcher's own children have that parent too, so the local nodes are killed, and the job halts. A program that counts its children so finds too many.

**Cause.** The program's pid is the launcher's (crates/origin/src/lib.rs, Origin::pid), and the launcher is the parent of the local daemons. By reading, so it is of `ssh` and `srun`; that was not tried.

**Fix.** The tracer drops a command's `kill` of a descendant of the launcher that is not the job's. A listing of the program's children still shows them.

**Test.** `tests/bugs/cases/nodes-pass-for-the-programs-children`.
