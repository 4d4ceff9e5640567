# A resume ended the input from a terminal

**Showed.** A job that began at a terminal was resumed with `/dev/null`, found no input, and exited 0.

**Cause.** Anything could take a terminal's place.

**Fix.** The job halts when the program reads from a device that stands for a terminal. [A child's reads](resume-ends-a-childs-terminal-input.md) came later.

**Test.** `tests/bugs/cases/resume-ends-the-terminals-input`.

**Cost.** That halt, since nobody has said that the input is over. An empty pipe says so.
