# Review of the fixes to mapped files

**Tried, and held.** A job with a writable mapping was ended by `exit`, `abort`, SIGKILL, SIGSEGV, SIGBUS and `pthread_exit`: while stopped, during
`execve`, from eight threads at once, and with threads in pipes, locks, forks, `system`, `msync` and `madvise`. Threads stored while others wrote to the
file, dropped, remapped and protected the same pages. A mapping of 96 MiB came through checkpoints and two killed workers, one as the program ended.

**Broke, and fixed.** The first three were made or widened by the fixes.

- [Long writes to a mapped file were mixed](bug-long-writes-to-mapped-file-are-mixed.md)
- [A child of `vfork` held up the job's end](bug-vfork-child-holds-up-mapped-jobs-end.md)
- [A record became a mixture of two writers'](bug-mapped-record-is-mixed-with-others.md)
- [A write to a large mapped file undid another process's bytes](bug-write-to-large-mapping-reverts-others-bytes.md)
- [An idle child's stores were lost](bug-idle-childs-mapped-stores-are-lost.md)
- [A private mapping missed writes after a guess](bug-private-mapping-misses-writes-beside-stores.md)
- [Reading ahead missed stores that a new file announced](bug-read-ahead-misses-stores-told-by-a-name.md)

**Broke, and open.** `private-mapping-misses-some-own-changes`, `read-ahead-misses-stores-told-by-a-count` and `mapped-store-of-old-value-is-lost`. The last
is new with the baselines. They stay, since without them a program undoes others' writes to pages that it has merely read.

**Only read.** Loans on a file server whose clock is behind: a file may be lent before its times can show the next change.

**Changed tests.** `execve_also_waits_for_a_thread_that_is_made_meanwhile` keeps every check and adds one. No case's body has changed.
