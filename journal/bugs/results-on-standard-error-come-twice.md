# `results-on-standard-error-come-twice`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program writes its counts to standard error, as bowtie2 does, and that is a file. A worker is killed. The file has the line twice, with status 0.

**Cause.** crates/origin/src/files/guard.rs:166. Standard error is passed through, and its file is never tracked, even if the program opens it by name. Confirmed by the manual.

**Fix.** Each write to that file is noted first, with its place and hash, and a rollback overwrites those very bytes with spaces (crates/streams/src/errors.rs). To cut the file, as for standard output, was rejected: the script, the scheduler and our daemons write there too, so everyday jobs would meet the halts and set-aside files of a shared output, and lose our messages. To hold it would delay every diagnostic by up to an hour. To skip what is written again fails at the first timestamp.

**Test.** `tests/bugs/cases/results-on-standard-error-come-twice`.

**Cost.** A log has a line of spaces for each rollback, and lacks what the undone work said. Each write costs three more calls. Standard error may still repeat on a pipe or terminal, in a file that you may not read, from a command that is run again, and in the last seconds before the launcher's machine goes down.
