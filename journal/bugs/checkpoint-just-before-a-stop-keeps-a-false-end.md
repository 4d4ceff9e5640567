# `checkpoint-just-before-a-stop-keeps-a-false-end`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** `writer | tessellate run` is stopped. The writer gets SIGTERM 0.7 s before the launcher, and a periodic checkpoint commits in between. The same pipeline is refused, and told "if it is [the same], go on with `tessellate resume`". It is the same. `writer | tessellate resume` then never looks at the pipe, and answers for 30 of 60 lines with status 0 and no warning.

**Cause.** `check_bystanders` (crates/launcher/src/board.rs:202) passes any checkpoint that commits before our own signal. crates/streams/src/again.rs:110 checks nothing for `resume` once the end was seen. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/checkpoint-just-before-a-stop-keeps-a-false-end`.
