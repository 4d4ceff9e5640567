# `stop-leaves-a-stump-once-a-child-has-run`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job has run a command since its checkpoint. An engine deletes an output that the job's command does not name, and the program appends to it again before the stop. The stump stays, and is saved as the whole output.

**Cause.** Only a descriptor showed the deletion. One was kept only for an output that the command named, on a local disk, until a child started.

**Fix.** The ledger knows at which names the job has left outputs (`tracker/remade.rs`). One that is free when the job makes it again was taken by others, on any file system. If that first happened since the signal, the stop takes no checkpoint and removes the stump. A name that a child has changed does not count, nor any after a child that was not followed.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-leaves-a-stump-once-a-child-has-run`.
