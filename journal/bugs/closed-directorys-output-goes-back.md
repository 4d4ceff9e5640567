# `closed-directorys-output-goes-back`

**Found by** the model that was fixing `other-output-in-closed-directory-stops-start`.

**Showed.** A job is given a file by `3>` or `3>>` in a directory that is closed to its user. It did not start. Once it does, that file must survive a recovery and the same command, though the job has closed it.

**Cause.** A rollback reached such a file by its name.

**Fix.** That of [`other-output-in-closed-directory-stops-start`](other-output-in-closed-directory-stops-start.md).

**Test.** `tests/bugs/cases/closed-directorys-output-goes-back`.
