# `recovery-crawls-past-renamed-buckets`

**Found by** a test of files and streams.

**Showed.** A program appends to 10,000 bucket files (`fopen "a"`), and after a checkpoint renames each to its final name. A node is killed. The recovery takes about a minute of one core, and says nothing. It grows as the square: 2.4 s for 2,000 files, 8.5 s for 4,000, 41 s for 8,000. So 100,000 would take over an hour, for each recovery or resume. With `fopen "w"` the same recovery takes a tenth as long.

**Cause.** rollback/src/restore/rotated.rs:65. For each appended file that is not at its old name, `rotated_to` lists the whole directory, in case logrotate has moved it, although the log says that the job itself has. Deleted buckets cost the same if the directory has other files. Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/recovery-crawls-past-renamed-buckets`.
