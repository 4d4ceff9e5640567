# A checkpoint filled the disk under the program

**Showed.** While a checkpoint that could not fit was being written, the program's own writes failed. It exited 0 with lines missing.

**Cause.** The stores wrote until the disk refused, and kept it full until the round was over.

**Fix.** A store gives a large segment up while a 32nd of its disk, or 256 MiB, is still free. That cannot see a quota, so a call of the program's
that finds no room during a checkpoint also waits until that has been swept, and is tried again. If a write finds none on the file system of the job's
directory after a commit, the job halts: the checkpoint may be what is in the way, and it cannot be given up.

**Test.** `tests/bugs/cases/checkpoint-fills-disk-under-the-program`.

**Cost.** A checkpoint needs that much more room. After the first commit, a program that fills that file system by itself is halted too, and is not
told `ENOSPC`.
