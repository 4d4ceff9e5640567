# `drain-parts-an-output-from-its-other-link`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** the user moves a job's open output by `ln` and `rm`, and a node is then drained and another joins. The rest should reach that file, as it does after `mv`. It goes to a copy without a name. The status is 0, with no warning. So it is if the program itself unlinks one of an older file's two names.

**Cause.** origin/src/files/saved/capture.rs:118 takes a file for deleted if the name that it was opened by has gone, though it has a link. Only read.

**Fix.** The first restore did keep the inode, by its link in the undo directory. But it opened the file by that name, which the next cut took for the job's own, and its commit removed. Now it is opened by a link that goes at once, so it is nameless as before.

**Cost.** None.

**Test.** `tests/bugs/cases/drain-parts-an-output-from-its-other-link`.
