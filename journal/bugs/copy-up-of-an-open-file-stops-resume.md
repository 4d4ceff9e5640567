# copy-up-of-an-open-file-stops-resume

**Showed.** On overlayfs, the program had a file of the lower layer, with two names, open to read, and changed it by another descriptor. `resume` refused the checkpoint, since an "input" had changed.
If the program had deleted it, no checkpoint could be made.

**Cause.** The first change gave the file another inode. A checkpoint looked the reader up by the inode that it had when it was opened, and so did not know it for the job's own file.

**Fix.** It asks for the inode again.

**Test.** `tests/bugs/cases/copy-up-of-an-open-file-stops-resume`.
