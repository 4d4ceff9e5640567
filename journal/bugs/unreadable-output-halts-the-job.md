# A job halted if its user could not read its output file

**Showed.** Root's shell opened a file of mode 600 as the output of another user's job. The job halted at its first write, with only "Permission denied".
So it did at its start, whatever the mode and the owner, if the file was in a directory that the user could not enter.

**Cause.** A file is copied before it is first written, and saved with each checkpoint. Both need to read it.

**Fix.** Such a standard output is held like a pipe's, so nothing in it is ever rolled back. A resume into such a file that lacks the earlier output is refused.
Any other file that can only be written still halts the job before it is changed, and now says why and what to do. So does one given by `3>` or `1<>` in a closed directory, which still stops the start.

**Cost.** The program sees a pipe there, and its output comes at checkpoints. The user is told so at the start.

**Test.** `tests/bugs/cases/unreadable-output-halts-the-job`.
