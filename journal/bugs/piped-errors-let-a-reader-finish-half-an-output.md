# `piped-errors-let-a-reader-finish-half-an-output`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A batch script with `set -eo pipefail` has `[ -s out ] || RUN | sort -n >out`, and logs standard error through a `tee` of its own. A worker is killed, and the job halts. `sort` sees the end, and writes 30 of 60 lines. The next submission keeps them, and gives 0.

**Cause.** crates/hosts/src/guard/end.rs:59, since 9919bb96, spares every reader if standard error is any pipe. Read, and the control fits.

**Fix.** Only those who read standard error's pipe, and those after them, count as a log's readers.

**Test.** `tests/bugs/cases/piped-errors-let-a-reader-finish-half-an-output`.
