# An overwritten program changed in mid-run

**Showed.** A new build was copied over the running program. After the next checkpoint and a recovery, the job went on with the new build's constants, and ended with status 0.

**Cause.** The [fix for private mappings](private-mapping-misses-some-own-changes.md) made every unchanged page of a file clean, code included. Such pages
are read from the file again after an eviction or a recovery. Linux refuses to write to a running program, but nothing refuses that here.

**Fix.** The origin marks what it reads from a file that it does not watch: code, and what is under `/usr/lib`. Those pages are kept and saved as they were before,
unless the mapping is writable or larger than a quarter of a node's memory. If it is the program itself that has changed, [the job now halts](overwritten-program-supplies-unread-pages.md).

**Test.** `tests/bugs/cases/overwritten-program-changes-in-mid-run`.

**Cost.** Code that has been read is in the checkpoints again.
