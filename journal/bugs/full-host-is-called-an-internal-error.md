# A full host was called an internal error

**Showed.** `ENOMEM` from `UFFDIO_COPY` was a panic like any other.

**Fix.** The worker says that its machine is out of memory. The job still goes back to its checkpoint, as it does when the kernel kills a worker.
