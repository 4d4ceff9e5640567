# `run-leaves-a-directory-in-tmpdir`

**Found by** a model that had written part of the code, and saw thousands of such directories on a machine that had run the tests.

**Showed.** A job without a directory often left `tessellate-XXXXXX/undo/finished` in `$TMPDIR`. So did 0.2.0.

**Cause.** That directory went when the last reference to the host was dropped. Threads that outlive the job hold some.

**Fix.** The launcher removes it as soon as the job has ended or halted. It removes only the undo directory, and the one above if that is then empty, since a rollback may have set a file aside there. A launcher that is killed still leaves it.

**Cost.** None.

**Test.** `tests/bugs/cases/run-leaves-a-directory-in-tmpdir`.
