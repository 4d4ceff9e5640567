# `repeated-write-hides-a-lost-one-on-nfs`

**Found by** a model that checked the promises under load, and wrote none of the code. The model that fixed it wrote the case.

**Showed.** A server refuses a write for lack of quota, and says so at a later write. Within 2 s of a checkpoint, that later write succeeded. The program read zeroes back, and exited 0.

**Cause.** `Room::wait_for` makes a call again while a checkpoint may give room back. It took every `EDQUOT` for the failure of the call that got it, so it used up the news of an earlier one.

**Fix.** Before a write to a server is made again, we ask a directory there that was opened before the job's first write. If any write has been lost on that file system since, the job halts.

**Cost.** That write may have been another process's, or a store's. The program has then met a full disk too.

**Test.** `tests/bugs/cases/repeated-write-hides-a-lost-one-on-nfs`.
