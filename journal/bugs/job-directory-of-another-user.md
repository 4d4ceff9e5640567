# Another user's job directory ran their code

**Showed.** `jobs --remove-older-than`, `resume` and `run` took up a job that another user had left in a shared directory, and ran its commands.

**Cause.** Any directory with a `status.json` counted as a job of ours. No owner was ever compared.

**Fix.** `sys/src/ours.rs` says whether a path is ours. Searches leave out what is not, and `run`, `resume` and `remove` refuse it.

**Test.** `tests/bugs/cases/job-directory-of-another-user`.

**Cost.** A job directory that others can write is refused, with the `chmod` that mends it. Root no longer resumes or removes another user's job.
