# `log-opened-by-name-restarts-at-its-first-byte`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** `tool --metrics /dev/stderr 2>log`, or `tool --log log 2>log`: the program opens that name, and writes rows there. Natively the log has every row. Here a node is lost after a checkpoint. The program's next rows go to offset 0, over those from before the checkpoint. The status is 0.

**Cause.** origin/src/files/saved/capture.rs:139 `passed` saves every description of that inode as the inherited one, and rebuild.rs:174 gives that back, with its offset and flags. So one that was opened to append or to read goes wrong too. Only read. 10ef0cda has it too.

**Fix.** A description of that file which the program has opened is saved as its own, with its flags and offset. One that was writing at the end goes on at the end, past the blanked lines and our messages.

**Cost.** A new kind of description in format 4. A job of an earlier format has the old behaviour until it opens the file again.

**Test.** `tests/bugs/cases/log-opened-by-name-restarts-at-its-first-byte`.
