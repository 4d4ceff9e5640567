# `reader-behind-a-failed-subshell-keeps-half-an-output`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** A batch script with `set -eo pipefail` has `(tessellate run ... && cat footer) | sort -o out`, unless `out` is there. The run is stopped. The subshell ends with its status, `sort` sees the end and writes half a result, and the next submission succeeds with it. With `;` for `&&` it holds.

**Cause.** hosts/src/guard/family.rs `readers_of` spares the readers of a pipe that an ancestor may still need, and nothing ends them when that one fails. Only read.

**Fix.** When one of the run's ancestors ends while the job is unfinished, the watch ends the readers of the run's pipes that it had, as if it were the run.

**Cost.** What they had in their buffers is lost, as for any other reader of an unfinished run.

**Test.** `tests/bugs/cases/reader-behind-a-failed-subshell-keeps-half-an-output`.
