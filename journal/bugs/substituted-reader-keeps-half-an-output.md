# `substituted-reader-keeps-half-an-output`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** A batch script has `tessellate run ... > >(sort -o out)`, unless `out` is there. The run is stopped. `sort` sees the end and writes half a result, and the next submission succeeds with it. So it is after a halt, with any words in the script, and for `> >(gzip >out.gz)`, which would be a sound archive.

**Cause.** bash forks a redirection's substitution from the process that becomes the launcher. hosts/src/guard/family.rs `everyone` leaves out the launcher and so its children, and `readers_of` never finds them. Only read.

**Fix.** The children that the launcher has when it starts its guard count among the script's processes.

**Cost.** None. A script that *becomes* its run, by `exec`, has no guard, so there such a reader still sees the end.

**Test.** `tests/bugs/cases/substituted-reader-keeps-half-an-output`.
