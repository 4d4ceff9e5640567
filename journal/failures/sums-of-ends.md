# Proof that a file's end is the job's own

**The problem.** A rollback cut off what the job had added since its checkpoint, if the file's length and times were as the job had left them. A store through a mapping, or a write within one tick,
changes neither, and [was lost](../bugs/rollback-misses-an-undated-write-to-new-bytes.md). On [a server](files-on-servers.md) every end was copied, at every recovery.

**The rule.** Nothing is cut or removed without a copy, unless it has the sum of what the job wrote there.

| Option | Verdict |
|---|---|
| Copy every end | A copy and a warning at each recovery of each job |
| Extend the count of overwritten bytes | It reads each write back, takes three multiplications a byte, and gives up at 256 MiB |
| A running BLAKE3 | It cannot follow an overwrite, or threads that write out of order |
| Each word times a weight for its place, added up in 128 bits | Kept. Three multiplications for eight bytes, in any order, and holes add nothing. It is no defence against one who sets out to match it |

- The sum is taken from the call's own buffer. Only bytes that the job writes over again or cuts are read, and those that the kernel copies or a mapping stores.
- It is noted before each write, with no sync: one more small `pwrite` for each. The note has the sums on both sides of that write, so a killed launcher leaves proof either way.
- A note says only "from here on, the job's bytes had this sum". That is true on any machine and at any age, so an old or lost one costs a copy and no more.
- A cut begins a new sum, and the last one is kept until the commit, since a rollback may yet need it.
- Our own messages in `>log 2>&1` are added as the job's. A child's bytes are not, so they are set aside.
- A rollback reads the undone bytes once. The cost in time was not measured: the machine was too busy.

**On a server** the proof replaces the copy of an end, and the keeping of a new file. It does not replace the new inode for `>>`, nor the keeping of a new file that the job appends to:
another machine's line may arrive between the proof and the cut, and only an inode that stays can take it.

A write between the proof and the cut has [a page of its own](proofs-that-go-stale.md).
