# `write-to-another-terminal-blocks-the-screen`

**Found by** a test of the fix that keeps writes whole.

**Showed.** At a terminal, one thread sends 400 KB to a serial line that echoes, and another shows on standard error what comes back. Natively that takes a moment. Here it never ends: the sender waits for the line, which waits for the other thread, which waits for the sender.

**Cause.** `is_ours` (crates/hostfs/src/terminal.rs:93) takes every terminal for that of standard error. So `write_part` (crates/origin/src/files/changes.rs) holds the one floor while a write to another terminal waits. Read, and the control fits.

**Fix.** A write takes the floor only if it has the inode of standard error, or if both are the terminal of one session.

**Cost.** None.

**Test.** `tests/bugs/cases/write-to-another-terminal-blocks-the-screen`.
