# A mapping missed other processes' stores

**Showed.** An SQLite database in WAL mode lost the rows that another program added. The status was 0.

**Cause.** A shared mapping was a copy, and each page was read from the file once.

**Fix.** A shared mapping of up to 256 KiB, of a file that is open to write, is *direct*. No node has its pages. An instruction that faults there runs on a copy of
its operand, and the origin makes the load, the store or the compare-and-swap on a real mapping. Futexes there are the kernel's own. To save and reread at
system calls would have been faster, but cannot make an atomic instruction atomic.

After 1,024 accesses the file becomes a copy, unless it is a semaphore, the job has locked a part of it, a child is running or another process has it
mapped. It is direct again when a child starts. The pages of larger files are saved and dropped when a child is waited for, or the file is locked.
What is left is `copied-mapping-misses-other-processes-stores`.

**Test.** `tests/bugs/cases/mapping-misses-other-processes-stores`, and the guest `map_file_direct.c`.

**Cost.** A direct access takes some 20 µs. A thousand small transactions in WAL mode took 16 s on a busy host, where they had taken 0.3 s;
`PRAGMA locking_mode=EXCLUSIVE` needs no mapping. A branch through such memory or an atomic access to two words halts
the job if another process has the file mapped. A checkpoint lists the direct files.
