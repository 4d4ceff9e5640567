# `adoption-keeps-a-scratch-directory-from-going`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program is adopted, with no --job-dir, while it works in a scratch directory of its own. It lists that as empty, but its rmdir fails with ENOTEMPTY, and so the program fails.

**Cause.** tessellate/src/run.rs, adopt, puts .tessellate in the program's present directory. A `rm -r` by a command would delete the job. Only read.

**Fix.** If the program has moved to a directory that is younger than itself, the job is kept in the nearest one above that is older, or that it was started in. A link to it stands in the usual place, hidden from the program, and goes when the program removes that directory.

**Cost.** Where the file system keeps no birth times, or the older directory cannot be used, the job stays where it was. So it does in a directory that the program's script made. `remove` leaves the link behind.

**Test.** `tests/bugs/cases/adoption-keeps-a-scratch-directory-from-going`.
