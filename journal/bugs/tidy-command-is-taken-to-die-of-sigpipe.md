# `tidy-command-is-taken-to-die-of-sigpipe`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A command catches the fatal signals, as `sort` does, but then exits with 3. A checkpoint lets it finish, and the program closes its pipe unread. `pclose` gives the status of SIGPIPE.

**Cause.** crates/origin/src/files/feeds/sigpipe.rs, dies_of_it, takes such a handler to raise its signal again.

**Open.** The command has ended before the close, so its handler can never run. To try that in a copy would remove the real one's scratch files. A halt would be right, but [a case](command-that-ran-ahead-halts-the-job.md) requires that a job goes on after it has closed `sort`'s pipe, and nothing tells the two apart.

**Test.** `tests/bugs/cases/tidy-command-is-taken-to-die-of-sigpipe`.
