# `checkpoint-just-before-a-stop-keeps-a-false-end`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** `writer | tessellate run` is stopped. The writer gets SIGTERM 0.7 s before the launcher, and a periodic checkpoint commits in between. The same pipeline is refused, and told "if it is [the same], go on with `tessellate resume`". It is the same. `writer | tessellate resume` then never looks at the pipe, and answers for 30 of 60 lines with status 0 and no warning.

**Cause.** Only a checkpoint that was committed after the launcher's own signal was examined.

**Fix.** An input's end is a break. Such ends are all noted in `crates/streams/src/breaks.rs`. A stop takes no checkpoint after one, and any other checkpoint waits a second for a stop that may follow. If the same command finds the same bytes and then more, it says so, and no longer advises `resume`.

**Cost.** A checkpoint just after the end of an input commits up to a second later.

**Test.** `tests/bugs/cases/checkpoint-just-before-a-stop-keeps-a-false-end`.
