# A child that was to start waited for a stuck store

**Showed.** A disk stuck while the job's files were being saved, the program forked, and every thread stood still.

**Cause.** No child may start while files are saved, and its parent's threads are held until it does. Nothing gave that save up.

**Fix.** Once a block has waited 4 s for the stores, and a child is waiting too, that checkpoint is given up.

**Test.** `tests/bugs/cases/exec-waits-for-a-stuck-store`.

**Cost.** Each time doubles that wait for the rest of the epoch. Otherwise a program that often forks would never have a checkpoint on a
slow disk.
