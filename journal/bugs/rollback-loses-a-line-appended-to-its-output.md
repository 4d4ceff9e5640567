# `rollback-loses-a-line-appended-to-its-output`

**Found by** a model that read the code.

**Showed.** Another process keeps appending to the file that the job was given with `>`, and is not seen to have it open. A worker is killed. Some of its lines are in no file.

**Cause.** Nothing kept others out between the copy of the file's end and the cut.

**Fix.** The file is cut under a lease. If there is none to be had, its end is taken out, or it is cut only after it has stood still for 200 ms.

**Test.** `tests/bugs/cases/rollback-loses-a-line-appended-to-its-output`. It is a race: without the fix it showed in 1 of 5 runs.

**Cost.** The job halts if such a file keeps growing where its end cannot be taken out.
