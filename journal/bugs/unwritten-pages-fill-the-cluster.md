# Pages that nobody wrote filled the cluster

**Showed.** A program that read through a sparse table of 1 GiB, and took 2 MiB natively, did not fit 280 MiB.

**Cause.** A page's first reader owns it, with the right to write, so it is filled as dirty. So are pages that are filled on a guess. The
evictor could only hand them on.

**Fix.** Before it offers a page of anonymous memory, the evictor looks at it. One that is all zeroes is protected, looked at again, and
made unpopulated (`Shard::drop_unwritten`).

**Test.** `tests/bugs/cases/unwritten-pages-fill-the-cluster`. The simulator now does the same, and `unwritten-page-not-protected` is a
seeded bug.

**Cost.** Each page that is handed over is copied once more.
