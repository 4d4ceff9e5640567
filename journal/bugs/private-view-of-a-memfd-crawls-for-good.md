# `private-view-of-a-memfd-crawls-for-good`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** A program makes one store to a memfd through a shared mapping, beside a private one, and unmaps the shared one. Nothing changes the file again. From then on each pread of another file stops all threads and drops the whole private mapping. With a table of only 16 MiB that is 30 records a second, for good. It is a crawl, and no deadlock.

**Cause.** crates/origin/src/files/mapped/watch.rs `take_changed` leaves `stamp` None while the file is on tmpfs and has a writer, even if that is the job itself. So each `look` in `follow_up` finds it changed. The respite of private-mapping-on-tmpfs-starves-the-program covers only the periodic looks. Read, and a backtrace showed `read_changed_files`.

**Fix.** A memfd's stamp is trusted until the job next has a child. A named file on tmpfs still crawls, since a lease cannot tell the job's own descriptor from another's.

**Cost.** None.

**Test.** `tests/bugs/cases/private-view-of-a-memfd-crawls-for-good`.
