# `own-cpu-limit-never-ends-the-search`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The program limits its own CPU time, and prints its best answer at SIGXCPU, as SAT solvers do. Natively it ends after 1 s. Here `setrlimit` succeeds with a warning, no signal ever comes, and the job runs for ever.

**Cause.** crates/linux/src/process/resources.rs:76-84 only warns of a lowered limit. Read, and the warning fits.

**Fix.** A limit that the program has lowered sets two timers on its CPU clock: one sends `SIGXCPU` each second, and the other kills. A new thread now has that clock read afresh, since the next reading was planned for fewer. A forked child's limit, and the other limits, still only warn.

**Test.** `tests/bugs/cases/own-cpu-limit-never-ends-the-search`.
