# `hang-up-is-saved-as-the-end-of-typed-input`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program reads lines from its terminal. After 30 of 60 the connection drops. The read gives the end of the input, and the stop's checkpoint keeps that. The same command at a new terminal reads nothing, and answers for 30 lines with status 0 and no warning. Natively the hang-up kills the program.

**Cause.** `hide_ends_of_input` and `may_have_lost_pipe_since` (crates/origin/src/epoch.rs:287 and :292) know pipes and connections, but no terminal. crates/origin/src/files/outside.rs:113 notes only that one was read. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/hang-up-is-saved-as-the-end-of-typed-input`.
