# `snapshot-hides-new-names-in-a-directory-that-the-job-only-wrote-in`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job numbers its parts by counting those in an older directory on another file system. Its own directory and its witnesses go back to a snapshot. It counts the forgotten run's part, and ends with status 0.

**Cause.** Only the working directory and the job's own were searched for a forgotten run's names. That run may have made one anywhere, and nothing says where.

**Fix.** What matters is whether the job meets it again. It already halted as it opened such a file to add to it. It now also halts as it makes a name in a directory that it has listed, if a file of the user's there, on another file system, was born and last written while the job is said not to have run (`tracker/absences.rs`).

A forgotten run's file that the job only tests for or reads cannot be told from an input that came during the stop. One that it never meets again stays. To halt for those would stop every job without a witness whose inputs were staged anew.

**Cost.** That halt, only with no witness. `resume --trust-copy` goes on.

**Test.** `tests/bugs/cases/snapshot-hides-new-names-in-a-directory-that-the-job-only-wrote-in`.
