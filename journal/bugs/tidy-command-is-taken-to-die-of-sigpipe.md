# `tidy-command-is-taken-to-die-of-sigpipe`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A command catches the fatal signals, as `sort` does, but then exits with 3. A checkpoint lets it finish, and the program closes its pipe unread. `pclose` gives the status of SIGPIPE.

**Cause.** crates/origin/src/files/feeds/sigpipe.rs, dies_of_it, takes such a handler to raise its signal again.

**Fix.** The tracer [tries the handler on a copy](../linux/commands-that-run-ahead.md) of the writer, whose calls change nothing. It does so after 32 KiB, each time the output has grown 16-fold, and after any change of a signal's action. If the copies differ, or one makes a call that is not known to be harmless, the job halts at the `wait`.

**Cost.** Four `fork`s of such a writer at each trial. A handler that acts otherwise only between two trials is still misjudged.

**Test.** `tests/bugs/cases/tidy-command-is-taken-to-die-of-sigpipe`.
