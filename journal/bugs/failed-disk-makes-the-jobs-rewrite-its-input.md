# `failed-disk-makes-the-jobs-rewrite-its-input`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** a program reads `data` and writes it anew. Before the first checkpoint a disk drops out, as at a lost path to a SAN, and the launcher ends. The disk is mounted again, with no reboot, and lacks what was not synced. The same command says "starts afresh", with no warning. It takes the job's own half-written file for a new input, discards the copy of the real one, and gives status 0. That is so if the disk has the job's directory, and if it has `data`.

**Cause.** A file that differs from the job's note of it was taken for another's work.

**Fix.** If its time of change is earlier than the job's last write, nobody has written it since: its disk has lost writes. It goes back, and what it had is set aside. If it is the note that is old, the bug is [open](failed-job-disk-makes-the-jobs-rewrite-its-input.md).

**Test.** `tests/bugs/cases/failed-disk-makes-the-jobs-rewrite-its-input`.
