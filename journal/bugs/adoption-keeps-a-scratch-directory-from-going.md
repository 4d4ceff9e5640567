# `adoption-keeps-a-scratch-directory-from-going`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program is adopted, with no --job-dir, while it works in a scratch directory of its own. It lists that as empty, but its rmdir fails with ENOTEMPTY, and so the program fails.

**Cause.** tessellate/src/run.rs, adopt, puts .tessellate in the program's present directory. A `rm -r` by a command would delete the job. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/adoption-keeps-a-scratch-directory-from-going`.
