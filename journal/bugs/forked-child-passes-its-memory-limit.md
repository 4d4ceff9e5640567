# `forked-child-passes-its-memory-limit`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a forked child that starts no program has a limit of 200 MiB, its own or inherited, and asks for 400. Linux refuses. Here it gets them, with status 0. Nothing is said, where the earlier build warned of an inherited limit. Python's `multiprocessing.Process` with `resource.setrlimit` shows it too.

**Cause.** crates/linux/src/memory/limits.rs:62 passes whatever a child asks for while it is being played, on the guess that it will start a program. Only read.

**Fix.** A child that is being played is counted as any process is. Its mappings are its parent's, less those that it has unmapped.

**Cost.** A child that lowers its limit below its size, and then allocates much before `execve`, can halt the job.

**Test.** `tests/bugs/cases/forked-child-passes-its-memory-limit`.
