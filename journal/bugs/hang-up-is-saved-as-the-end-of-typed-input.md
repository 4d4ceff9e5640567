# `hang-up-is-saved-as-the-end-of-typed-input`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program reads lines from its terminal. After 30 of 60 the connection drops. The read gives the end of the input, and the stop's checkpoint keeps that. The same command at a new terminal reads nothing, and answers for 30 lines with status 0 and no warning. Natively the hang-up kills the program.

**Cause.** A stop knew of the ends of pipes and connections, but not of a terminal's.

**Fix.** A terminal's end or EIO is a break. Such ends are all noted in `crates/streams/src/breaks.rs`. A stop takes no checkpoint after one, and any other checkpoint waits a second for a stop that may follow.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/hang-up-is-saved-as-the-end-of-typed-input`.
