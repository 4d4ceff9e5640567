# `results-on-standard-error-come-twice`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program writes its counts to standard error, as bowtie2 does, and that is a file. A worker is killed. The file has the line twice, with status 0.

**Cause.** crates/origin/src/files/guard.rs:166. Standard error is passed through, and its file is never tracked, even if the program opens it by name. Confirmed by the manual.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/results-on-standard-error-come-twice`.
