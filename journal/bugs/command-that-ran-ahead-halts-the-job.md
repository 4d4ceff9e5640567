# command-that-ran-ahead-halts-the-job

**Showed.** A checkpoint let a command run to its end, and the program then closed its pipe unread. If the command had been seen to change a file or send a signal, the job halted.

**Cause.** That halt was meant to keep the command's act from passing in silence. But it came after the act, missed any command that was not traced, and needed an exception for `sort`.

**Fix.** It was removed, which left [a wrong answer](abandoned-command-runs-to-its-end.md). The halt that has taken its place comes before the act.
