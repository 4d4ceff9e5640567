# `checkpoint-cuts-a-named-pipe-off-from-its-next-writer`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program makes a named pipe and keeps it open to read. Two commands write to it, one after the other. A checkpoint falls due during the first. Nothing fails. If the second opens the pipe with `<>`, its output is lost, and the status is 0. If it opens it with `>`, it waits for ever, since the pipe now has no reader.

**Cause.** crates/origin/src/files/feeds/mod.rs:111 takes a named pipe of the job's making for a feed, and line 149 gives the program a nameless pipe in its place. The feed ends, and closes the real one, when the first writer does. A named pipe can have more. Read; the outcome fits it.

**Open.** A feed that went on reading the real pipe for its next writer was built, and taken out. It [halted plain jobs](named-pipe-halts-the-job-when-its-writer-ends.md), which this case accepts, and [took the bytes of a second descriptor](feed-steals-from-a-reopened-named-pipe.md). Giving the real pipe back once the spool is empty has not been tried.

**Test.** `tests/bugs/cases/checkpoint-cuts-a-named-pipe-off-from-its-next-writer`.
