# The launcher drained the shell's input

**Showed.** A `while read` loop around a job ended after one round, if the program started a child or polled its input.

**Cause.** Any sign of interest started a thread that consumed the real pipe, 64 KiB at a time.

**Fix.** The guest's pipe is fed with copies (`tee`, or `MSG_PEEK` for a socket). A byte is taken from the real pipe only once it has left the guest's.

**Test.** `tests/bugs/cases/launcher-drains-the-shells-input`, and `piped_input_is_taken_only_as_it_is_read` in `crates/origin`.

**Cost.** Each byte is copied once more. If another process reads the same pipe at the same time as the job, and takes bytes that the job then reads too, the job halts.
