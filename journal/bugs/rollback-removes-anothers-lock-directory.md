# `rollback-removes-anothers-lock-directory`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** mkdir is the lock, as is usual on NFS. After its checkpoint the job takes it and gives it back. Another process takes it, and is adding to a total. A worker is killed. The rollback removes the other's directory, so both are in the section, and an addition is lost. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/removal.rs:37 takes every directory for the job's own, and line 114 removes it if it is empty. The log has no identity for a directory that the job makes (tracker/ledger.rs, was_born). Read; the outcome fits it.

**Fix.** The log now says when the job gives back a directory, a link or a file of up to 256 bytes that it made by a call which fails if the name is taken. Whatever has that name then stays.

**Test.** `tests/bugs/cases/rollback-removes-anothers-lock-directory`.

**Cost.** One more sync of the log for each such removal.
