# `adoption-holds-a-programs-own-named-pipe`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program that has both ends of a named pipe is adopted. It should go on, or be refused. It stands still at its first read of what it has written. After a stop, `resume` halts for want of descriptor 4.

**Cause.** adopt/src/descriptors.rs:103 takes every FIFO for a given stream, and own_pipes knows only `pipe:[N]`. So each write is held until a checkpoint. Only read.

**Fix.** The adoption is refused, and the program goes on. Any process may open a named pipe later, so it cannot be taken for the program's own.

**Cost.** Such a program cannot be adopted.

**Test.** `tests/bugs/cases/adoption-holds-a-programs-own-named-pipe`.
