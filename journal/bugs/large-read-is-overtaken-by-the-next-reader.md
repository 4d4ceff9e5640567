# `large-read-is-overtaken-by-the-next-reader`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** eight threads take 256 KiB blocks from one descriptor. The one that meets the end puts the next batch in its place. If it rewrites the file, other threads get the new batch's bytes in place of the old one's, with no error. If it uses `dup2` and the files are deleted ones, their reads fail with EBADF, though the descriptor was never closed, and those blocks are lost. The status is 0. It takes one node and no option.

**Cause.** for a read of 128 KiB or more, crates/origin/src/files/locate.rs:50-57 moves the offset and answers with a name. The node reads the bytes later (crates/linux/src/files/data.rs:94-100), and the origin keeps no trace of that. If the node finds the file changed or has no name for it, locate.rs:60-67 looks the number up again, and reads whatever is there now, or gives EBADF. Its comment says that the close "might as well have come first", but the offset has moved already. By reading; reads of 64 KiB cure both.

**Fix.** The origin keeps the claim of a read that it has located, with the description and its [turn](shared-offset-read-skips-and-repeats-bytes.md), until the node says how far it got. The number is not looked up again.

**Test.** `tests/bugs/cases/large-read-is-overtaken-by-the-next-reader`.

**Cost.** One more round trip for each read that a node makes for itself.
