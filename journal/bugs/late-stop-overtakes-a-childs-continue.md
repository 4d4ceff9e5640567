# `late-stop-overtakes-a-childs-continue`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program pauses a forked worker by system("kill -STOP PID"), and then sends it SIGCONT itself. Natively the worker finishes. Here the stop arrives after the SIGCONT, and the worker stays stopped for ever. The case asks with WUNTRACED.

**Cause.** crates/origin/src/process/placeholder/mod.rs:128 posts SIGSTOP when it finds the placeholder stopped. The program's SIGCONT goes only to the table, and leaves the placeholder stopped.

**Fix.** The program's `SIGCONT` goes to the placeholder too. A traced command's `SIGSTOP` is posted at once.

**Test.** `tests/bugs/cases/late-stop-overtakes-a-childs-continue`.
