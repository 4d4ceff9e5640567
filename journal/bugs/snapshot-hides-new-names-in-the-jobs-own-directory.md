# `snapshot-hides-new-names-in-the-jobs-own-directory`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job makes a directory on another file system, and numbers its parts by counting those there. Its own directory and its witnesses go back to a snapshot. It counts the forgotten run's part, and ends with status 0.

**Cause.** Only the working directory was searched for a forgotten run's names.

**Fix.** So is each directory of the job's on another file system. Directories that it has only written in are not, since other jobs' results there would refuse ordinary commands.

**Cost.** With no witness, others' new names there refuse the job too. `resume --trust-copy` goes on.

**Test.** `tests/bugs/cases/snapshot-hides-new-names-in-the-jobs-own-directory`.
