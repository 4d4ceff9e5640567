# `checkpoint-cuts-a-named-pipe-off-from-its-next-writer`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program makes a named pipe and keeps it open to read. Two commands write to it, one after the other. A checkpoint falls due during the first. Nothing fails. If the second opens the pipe with `<>`, its output is lost, and the status is 0. If it opens it with `>`, it waits for ever, since the pipe now has no reader.

**Cause.** crates/origin/src/files/feeds/mod.rs:111 takes a named pipe of the job's making for a feed, and line 149 gives the program a nameless pipe in its place. The feed ends, and closes the real one, when the first writer does. A named pipe can have more. Read; the outcome fits it.

**Fix.** The real pipe stays open, unread, behind the one that stands in for it, and a restore opens it again by its name. When the program next reads or polls, and the feed is over, a later writer's bytes follow, or the program gets the real pipe back. An earlier fix had the feed read on, which [halted plain jobs](named-pipe-halts-the-job-when-its-writer-ends.md) and [took the bytes of a second descriptor](feed-steals-from-a-reopened-named-pipe.md).

**Test.** `tests/bugs/cases/checkpoint-cuts-a-named-pipe-off-from-its-next-writer`.

**Cost.** No checkpoint is taken while such a pipe has a later writer's bytes. A program that opens the pipe again while a feed still has bytes of it halts, where it used to miss them.
