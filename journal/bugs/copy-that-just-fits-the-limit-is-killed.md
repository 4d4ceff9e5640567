# `copy-that-just-fits-the-limit-is-killed`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A program limits its files to 1 MiB, and copies one of just that size by `sendfile` until that gives 0, as `shutil.copyfile` does. Natively and with 9886dfa4 it succeeds. Now the last call gives EFBIG and SIGXFSZ. `copy_file_range` is the same.

**Cause.** crates/origin/src/files/write.rs, the copy's `within_limit`, is given the length that was asked for, though the source is at its end. Read, and the control fits.

**Fix.** A copy whose source has ended is not held to the limit, nor is a write to a read-only descriptor. Two small differences are left: a `sendfile` that the limit cuts short raises the signal only at its next call, and `ftruncate` on a read-only descriptor checks the limit first.

**Test.** `tests/bugs/cases/copy-that-just-fits-the-limit-is-killed`.
