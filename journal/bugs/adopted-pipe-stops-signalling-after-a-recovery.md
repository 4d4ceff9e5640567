# `adopted-pipe-stops-signalling-after-a-recovery`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A program has O_ASYNC on its own pipe, and is adopted with no warning. SIGIO still comes. A worker is killed, and the job recovers. SIGIO then comes no more, and nothing says so. The program counts 1 signal of 2, with status 0. One that waited for the signal would hang.

**Cause.** crates/adopt/src/descriptors.rs:47 lets O_ASYNC pass, though `run` refuses it (crates/linux/src/files/control.rs:20). The recovery makes a new pipe, which signals nobody. Read, and borne out by the control.

**Fix.** `adopt` refuses a process that has `O_ASYNC` on a descriptor, as `run` refuses the flag.

**Test.** `tests/bugs/cases/adopted-pipe-stops-signalling-after-a-recovery`.
