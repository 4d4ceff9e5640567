# A resume ended a child's input from a terminal

**Showed.** A job that began at a terminal was resumed with `/dev/null`. A child found no input, and the job exited 0.

**Cause.** A child's reads do not pass through the launcher.

**Fix.** A child gets a new terminal at which nobody types, and the job halts when one waits in a read of it (`origin/src/files/mute.rs`).
To halt before every child would have stopped most jobs that are resumed under `nohup`.

**Test.** `tests/bugs/cases/resume-ends-a-childs-terminal-input`.

**Cost.** The child has started by then, so going on takes `--rerun-children`. The case now gives that, and also checks that a child which reads nothing runs.
A child that only polls for input waits, as it would at the first terminal if nobody typed.
