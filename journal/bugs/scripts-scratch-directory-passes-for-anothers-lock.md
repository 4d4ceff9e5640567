# `scripts-scratch-directory-passes-for-anothers-lock`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script runs `mkdir -p tmp`, and then a job that makes sure of tmp for each stage, and removes it after each. The launcher is killed, and the script is run again. The job should go on, and did before 8f31c0c5. It halts, each time: "another process holds the lock tmp". No other process is running.

**Cause.** crates/rollback/src/restore/turns.rs:125 (`take_guards`) waits for every released name. It lacks the `may_be_scripts` of `check_turns`. Read; the message confirms it. A recovery halts in the same way if another task has run `mkdir -p tmp`.

**Fix.** A command that is given again does not wait for a name that the job had given back, and removes a directory there.

**Cost.** So it can still break another's `mkdir` lock.

**Test.** `tests/bugs/cases/scripts-scratch-directory-passes-for-anothers-lock`.
