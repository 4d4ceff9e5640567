# A deleted scratch directory stopped a resubmission

**Showed.** The scheduler had removed the first submission's `TMPDIR`, and the second halted although the checkpoint held the file.

**Cause.** A restore made only the directories that the job had made.

**Fix.** A checkpoint lists the directories above the job's names. Those that were the user's are made again, with mode 0700, unless their
file system is not mounted.

**Test.** `tests/bugs/cases/deleted-scratch-directory-stops-resubmission`.
