# `set-aside-copy-joins-the-jobs-results`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A job with no --job-dir writes over its output on a server more than is counted, and loses a node. Nobody else writes. Its last step, `cat DIR/*`, gets the output twice, with status 0.

**Cause.** restore/patch.rs: `has_lost_count` asks for a copy, and `copy_aside` puts it beside the file if the job's directory is temporary. Only the program's own listings hide it. Confirmed: the binary before da30a5da holds.

**Fix.** If only the lack of a count asks for the copy, its name beside the file begins with a dot.

**Cost.** None. A command that lists such names too still sees it.

**Test.** `tests/bugs/cases/set-aside-copy-joins-the-jobs-results`.
