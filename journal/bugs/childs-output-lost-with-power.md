# A child's output was lost with the power

**Showed.** A job was resumed from after its child, found the child's file empty, and exited 0.

**Cause.** A checkpoint holds only what the program itself wrote, and nothing synced what a child had.

**Fix.** After a child has run, the next checkpoint or the exit syncs this machine's own disks, and the file systems of the working directory and of
every file that the job has used. On any other network file system we rely on the child's close.

**Test.** `tests/bugs/cases/childs-output-lost-with-power`.

**Cost.** That checkpoint waits for whatever anybody has written to those file systems.
