# Stores were lost when the kernel merged equal pages

**Showed.** Under an inherited `PR_SET_MEMORY_MERGE`, on a host where KSM runs, stores were seen neither by other nodes nor by the next checkpoint.

**Cause.** Before Linux 6.12.120, merging a page dropped its write-protection, and the window was left mergeable.

**Fix.** Every reservation is advised `MADV_UNMERGEABLE`, on every kernel.

**Test.** `tests/bugs/cases/merged-pages-lose-stores`, which boots an affected kernel.

**Cost.** KSM saves no memory in a job.
