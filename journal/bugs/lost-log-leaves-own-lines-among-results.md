# A resume without the undo log left a stray file among the results

**Showed.** The fault campaign found a `tessellate-set-aside-*` file in the working directory after every resume from the nodes' copies.

**Cause.** The notes that tell the job's appends from others' go with the log. So the end of the job's own journal was set aside, beside it.

**Fix.** Without the log that copy goes to the job's directory, which the warning names, and which is then not removed at the job's end.
So it does if it cannot be made beside the file, which used to halt the job.

**Test.** `tests/bugs/cases/lost-log-leaves-own-lines-among-results`, and `tools/faults/tests/bounded.rs`.
