# `closed-pipe-halts-a-command-that-would-act-anyway`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads the first line of `gzip -dc FILE; rm FILE`, works past a checkpoint, and calls `pclose`. Natively only `gzip` gets SIGPIPE: the shell goes on, removes the file, and gives 0. So it was here before. Now the job halts, with no failure at all.

**Cause.** crates/origin/src/files/feeds/ahead.rs:79 halts for any act of a command whose feed was abandoned, though Linux would have let that process act. Only read; the message and the control fit.

**Tried.** Once `gzip` has ended with 0, `; rm` and `&& rm` make the same calls. To hold the writer at its exit would keep every checkpoint from a plain `gzip -dc`, whose shell waits in the same way.

**Fix.** The shell's text tells them apart. If `sh -c` has only programs and `;`, then the shell, or a child of it that has written nothing, may act after the pipe's close. For any other text the job still halts, and `--rerun-children` goes on.

**Test.** `tests/bugs/cases/closed-pipe-halts-a-command-that-would-act-anyway`.
