# `parameter-from-the-jobs-name-gets-anothers-answer`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A program takes a parameter from `$SLURM_JOB_NAME`, names no file after it, and has no `>` file of its own. A submission under another name goes on with the stopped job.

**Cause.** Nothing shows which variables a program has read, and the job's name is not held against it.

**Before the fix.** To hold every job to its name would refuse each retry of Snakemake, which names every submission anew, and which is promised to go on. To watch the variable's page would not tell the two apart: a shell, Python and Java copy the whole environment as they start, as this case's shell does. Until it uses the copy, such a program has made the same calls as one that never will. [Files that are named after the job](sample-from-the-jobs-name-gets-anothers-answer.md) do count.

**Fix.** By [the rule](../failures/all-as-it-was.md), the job's name always counts, unless `TESSELLATE_IGNORE` names it.

**Test.** `tests/bugs/cases/parameter-from-the-jobs-name-gets-anothers-answer`.
