# A full disk and a lost node halted a job of three

**Showed.** "fewer than half of the former nodes can be fenced", with two nodes up and a copy of everything between them.

**Cause.** A mark is a new file, so a full disk could take none, and its node counted as lost too.

**Fix.** Each store keeps a spare block for the job's ledger, and writes over that when the disk is full. An epoch may begin with its record on one store, if the other is full. A file system that
never writes in place, such as ZFS, may still have no room, and then the job halts until there is some.

**Test.** `tests/bugs/cases/full-disk-and-lost-node-halt-the-job`.

**Cost.** One more small file for each job and store. The record's two copies are written in turn.
