# `feed-kills-a-background-writer-in-silence`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads to the end from `popen` of a shell that leaves its work in the background and exits. That prints one file, sorts another by way of a scratch file, and prints that. A checkpoint falls due. Its `sort` is killed, with no warning of ours: the program sees a clean end after half of the lines, `pclose` gives 0, and so does the job. Natively, and here before, it gets all.

**Cause.** crates/origin/src/files/feeds/ahead.rs:60 takes a first process that is a zombie for one that was signalled, though it has exited by itself and only waits for `pclose`. Then observed.rs:67 sends SIGKILL to the descendant that acts. Only read; the control fits.

**Fix.** Only a thread that is ahead of its pipe is held, and the end of a command's first process kills nobody.

**Test.** `tests/bugs/cases/feed-kills-a-background-writer-in-silence`.
