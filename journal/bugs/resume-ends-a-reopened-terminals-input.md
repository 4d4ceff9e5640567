# A resume ended the input from `/dev/stdin`

**Showed.** A job that began at a terminal was resumed with `/dev/null`, opened `/dev/stdin`, found no input, and exited 0.

**Cause.** [The halt](resume-ends-the-terminals-input.md) was tied to the descriptor that the launcher was given.

**Fix.** What is opened through that descriptor stands for the terminal too, also in a checkpoint.

**Test.** `tests/bugs/cases/resume-ends-a-reopened-terminals-input`.
