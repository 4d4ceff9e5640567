# abandoned-commands-act-goes-unnoticed

**Showed.** A checkpoint let `seq 1000000 && touch done` run to its end, and the program then closed the pipe unread. The file, which Linux would not have made, stood beside status 0.

**Cause.** Nothing compared what the command had done with what the program had read.

**Fix.** When a traced command changes a file or sends a signal, its spool notes how much it has written, and checkpoints hold that. If the pipe is closed more than one pipe's capacity
short of that point, Linux would not have let the command get there unharmed, and the job halts. `--rerun-children` says that what commands do is harmless, and lets it go on.

**What remains** is open as `abandoned-command-runs-to-its-end`. The halt comes after the act. It does not come for an untraced command, an act after the close, a write to a file
that was open already, or if all that is unread fits in the program's pipe of 256 KiB. The command's status is not `SIGPIPE`.

**Test.** `tests/bugs/cases/abandoned-commands-act-goes-unnoticed`.

**Cost.** A harmless act halts the job too, as when the command deletes a scratch file. It can be resumed. Only `sort` is known to be harmless so, and is excused.
