# `adopted-job-writes-a-copy-of-its-linked-file`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program has given its open output its name by link and unlink, and is then adopted. After a drain, a recovery or a resume, the rest should reach that file. It goes to a copy without a name. The status is 0, with no warning.

**Cause.** origin/src/files/saved/capture.rs, adopt_if_orphan, takes a file for deleted if the name that it was opened by has gone, though it has a link. Under `run` the tracker has seen the other name. Only read.

**Fix.** The adoption is refused, and the program goes on. Only a search of the whole file system would find the other name.

**Cost.** Such a program cannot be adopted until it has closed that file.

**Test.** `tests/bugs/cases/adopted-job-writes-a-copy-of-its-linked-file`.
