# A stuck read hung a recovery

**Showed.** Reads of one copy of a checkpoint hung, and the job was "recovering" for ever.

**Cause.** A worker read its own node's store directly, with no time limit.

**Fix.** It reads on another thread, and gives it as long as any store. Then it turns to the other copy, and asks its own last for a minute.

**Test.** `tests/bugs/cases/stuck-read-hangs-recovery`.

**Cost.** Two switches of thread for each block that is loaded from a node's own disk.
