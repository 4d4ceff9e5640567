# `launcher-grows-with-each-epoch`

**Found by** a review, a run on machines or a lead.

**Showed.** a job of 900 threads changes its epoch 40 times, by drain and join. The launcher's memory should level off. It gains about 5 MB each time: 78 MB after 10 epochs, 295 after 50 and 742 after 160. With 6 threads it is 0.5 MB. That is outside any budget, and usually on the first node's machine.

**Cause.** each epoch has new threads, which glibc gives other arenas, and each arena stays as large as it ever was. A worker limits them (crates/worker/src/lib.rs:91, crates/sys/src/memory.rs:30), and the launcher does not. Confirmed: with MALLOC_ARENA_MAX=1 it stays at 17 MB. So the bound is eight arenas for each core of the machine. Also, each `join` under --nodes leaves a "lookout" thread.

**Fix.** A launcher and a daemon now have four of glibc's arenas at most, however many cores the machine has.

**Left.** Each `join` under `--nodes` still leaves its lookout thread, which takes a stack that is hardly used.

**Test.** `tests/bugs/cases/launcher-grows-with-each-epoch`.
