# `relay-cuts-a-commands-lines`

**Found by** a test of the fix that keeps writes whole.

**Showed.** A command that the job has started writes 11 KB of whole lines at a time to standard error. That is a pipe with room, to which another step writes too. Natively no line is torn, and none was in release 0.4.0. Here about ten are, such as "read 20972 maps another step".

**Cause.** `pass_on` (crates/streams/src/errors/relay.rs:77) gives each of the pipe's buffers a write of its own, and those end at any byte of a long write. It used to cut at the ends of lines. Read, and the control confirms it.

**Fix.** A buffer can end within a write only beside a full one. Such runs are cut at the ends of lines again, and any other buffer goes as it is.

**Cost.** None.

**Test.** `tests/bugs/cases/relay-cuts-a-commands-lines`.
