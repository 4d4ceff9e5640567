# One slow disk held up all checkpoints

**Showed.** With one disk at 500 kB/s, each checkpoint took minutes or failed.

**Cause.** A store was judged only by whether it answered.

**Fix.** A trial compares the disks, and allows for what each has to write. See [the journal](../failures/failed-disks.md).
