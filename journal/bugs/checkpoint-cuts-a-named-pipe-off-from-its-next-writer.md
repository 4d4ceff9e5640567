# `checkpoint-cuts-a-named-pipe-off-from-its-next-writer`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program makes a named pipe and keeps it open to read. Two commands write to it, one after the other. A checkpoint falls due during the first. Nothing fails. If the second opens the pipe with `<>`, its output is lost, and the status is 0. If it opens it with `>`, it waits for ever, since the pipe now has no reader.

**Cause.** The feed ended, and closed the named pipe, with its first writer.

**Fix.** A feed keeps a named pipe open for as long as the program has it, and follows each new writer. Between two, the program's pipe has its end. A checkpoint has the name.

**Cost.** A field in format 4.

**Test.** `tests/bugs/cases/checkpoint-cuts-a-named-pipe-off-from-its-next-writer`.
