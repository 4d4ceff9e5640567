# `adopted-job-loses-its-scripts-offset`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** in `{ program; echo next >&3; } 3>out`, the program is adopted and a node is drained. The script's line should follow the program's. It overwrites what the job wrote after the drain. The status is 0, with no warning.

**Cause.** adopt/src/descriptors.rs:104 takes every regular file above descriptor 2 for the program's own. So the next epoch opens it anew (origin/src/files/saved/rebuild.rs, Builder::file), and the script's offset stays behind. Only read.

**Fix.** A regular file whose description another process shares, by `kcmp`, counts as given, as under `run`.

**Test.** `tests/bugs/cases/adopted-job-loses-its-scripts-offset`.
