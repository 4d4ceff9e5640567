# `copy-of-an-older-file-joins-the-jobs-results`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job with no `--job-dir` writes in place a file that is older than itself, and loses a node. The blocks that go back are copied beside the file, and `cat out/*` takes them in.

**Cause.** Only a copy that a lost count had asked for got a name with a dot.

**Fix.** Every copy of blocks does. What others are known to have appended is still set aside in plain view.

**Test.** `tests/bugs/cases/copy-of-an-older-file-joins-the-jobs-results`.
