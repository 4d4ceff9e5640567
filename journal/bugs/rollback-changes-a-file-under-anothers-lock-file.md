# `rollback-changes-a-file-under-anothers-lock-file`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A total is changed only under the flock of a separate file. After its checkpoint the job adds 1, and lets go. Another process takes the lock and reads 1. A worker is killed, and the rollback puts 0 back, without the lock. The other writes 11, and the job adds its 1 again: 12. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/others.rs:343 asks only whether others have locked the changed file itself. A lock that the job took after the cut, on a file that it does not write, is not even logged (tracker/others.rs, will_take_turns). Read; the outcome fits it.

**Fix.** Each lock that the job takes is logged. A rollback holds those that guard other files while it works. If another has one, and a file that the job rewrote must go back, it waits 3 s and then halts.

**Test.** `tests/bugs/cases/rollback-changes-a-file-under-anothers-lock-file`.

**Cost.** One sync of the log for each locked file in each checkpoint interval. That halt. `resume --keep-new-files` says that the lock does not guard the file.
