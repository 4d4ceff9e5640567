# `rollback-brings-back-a-line-that-another-job-undid`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Two jobs of an array append to one file. The first adds a, after its checkpoint. The second adds b, takes a checkpoint, and adds c. Each loses a worker, as when they share a node. The first cuts a off. The second puts it back, since its checkpoint has it, and the first adds it again. Both give 0, and a is there twice. The warnings speak only of ends that were set aside.

**Cause.** crates/rollback/src/restore/patch.rs (apply) restores all of a file that the job only appends to, others' bytes too, even if it has been cut since. Read; the outcome fits it.

**Fix.** The job halts if others have cut or rewritten an older file to which it has appended since its checkpoint.

**Test.** `tests/bugs/cases/rollback-brings-back-a-line-that-another-job-undid`.

**Cost.** Of two jobs that append to one file and both go back, the second may halt. `resume --keep-new-files` goes on with its copy.
