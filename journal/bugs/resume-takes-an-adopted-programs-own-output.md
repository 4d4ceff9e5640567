# `resume-takes-an-adopted-programs-own-output`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program opens its result by freopen(stdout), as `minimap2 -o` does. It is adopted and stopped. `resume >>resume.log` should finish that file. It gives 0 and leaves the result cut at the checkpoint; the whole is in the log.

**Cause.** adopt/src/descriptors.rs:102 takes descriptors 0 to 2 for given, so `resume` moves the output to its own empty file. Only read.

**Fix.** `resume` of an adopted job halts if it is given another file for an output whose directory is still there, and names the right one. Nothing tells `freopen` from a shell's `>`.

**Cost.** An adopted job's output can no longer be moved by `resume >NEW`.

**Test.** `tests/bugs/cases/resume-takes-an-adopted-programs-own-output`.
