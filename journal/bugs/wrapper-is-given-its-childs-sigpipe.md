# `wrapper-is-given-its-childs-sigpipe`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A Perl wrapper prints a header, works, has `cat` print the rest, and exits with 0. The program reads the header. A checkpoint falls due before `cat` starts, and the pipe is closed unread. On Linux only `cat` dies, and the wrapper gives 0. So it was here. Now it "dies" of SIGPIPE.

**Cause.** origin/src/files/feeds/sigpipe.rs:34 judges by who holds the pipe when the feed begins. Only a shell is thought to start writers later. Only read.

**Fix.** The tracer reports each new process. A command that was its pipe's only writer, and then forks, has no known ending any more. If its pipe is closed unread, the job halts at the `wait`.

**Cost.** That halt, also where the child writes nothing. `--rerun-children` goes on with the status of the whole run. The fork of a command that is not traced is [noticed at its end](untraced-wrapper-is-given-its-childs-sigpipe.md).

**Test.** `tests/bugs/cases/wrapper-is-given-its-childs-sigpipe`.
