# child-signals-the-wrong-parent

**Showed.** A command's signal to its parent, a forked child, killed the main process. A real-time signal killed the launcher.

**Cause.** The launcher is every command's real parent. It caught nine signals, and did not look at the sender.

**Fix.** It catches all that others send, but for faults, job control, `SIGPIPE`, `SIGCHLD`, `SIGXFSZ` and its own `SIGRTMAX`. One from a started program goes to that program's parent, unless its arguments or environment hold the main pid. That is a guess where a command has learnt the main pid in another way.

**Test.** `tests/bugs/cases/child-signals-the-wrong-parent`.

**Cost.** `SIGTERM` from the program's own child goes to the program, and no longer stops the job.
