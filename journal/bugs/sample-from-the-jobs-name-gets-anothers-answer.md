# `sample-from-the-jobs-name-gets-anothers-answer`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A program finds its sample by `$SLURM_JOB_NAME`, and has no `>` file of its own. It is stopped, and the script is submitted under another sample's name. That goes on with the first sample, and gives 0.

**Cause.** The job's name counted only with another `>` file, since an engine gives each submission a new one.

**Fix.** It also counts if it is a word in the name of a file that the job or a child has made, or of one that they have read and that exists under the new name too (`identity/src/submission.rs`). It does not if the command has that word. What is left is [`parameter-from-the-jobs-name-gets-anothers-answer`](parameter-from-the-jobs-name-gets-anothers-answer.md).

**Cost.** A job that is named like one of its outputs is refused under a new name. `resume` goes on.

**Test.** `tests/bugs/cases/sample-from-the-jobs-name-gets-anothers-answer`.
