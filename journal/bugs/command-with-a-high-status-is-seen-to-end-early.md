# `command-with-a-high-status-is-seen-to-end-early`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A command that is let finish for a checkpoint ends with a status above 128: 141 from `pipefail` and `head`, or 255 from Perl's `die`. The program reads while `poll` says that it runs, and then takes one pipeful more. Natively it has all the output. Here it has 1 MiB of 2 MB, with status 0.

**Cause.** origin/src/process/ran_ahead.rs, `end_command`, holds back only `Exited(..=128)`, though the tracer now knows whether the writer was killed. Read, and the control fits.

**Fix.** A traced command's end is withheld whatever its status, and also if it has died of a fault, of `abort` or of a SIGPIPE that was not the program's doing.

**Cost.** Of a command that is not traced, such a status is still told at once. So it may be if the command's first process is the only writer and dies of a signal, since the launcher can hear of that before the tracer has told of it.

**Test.** `tests/bugs/cases/command-with-a-high-status-is-seen-to-end-early`.
