# `open-during-a-checkpoint-finds-no-reader`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program waits in the `open` of a named pipe. During a checkpoint, another process's `open` with `O_NONBLOCK` gets `ENXIO`.

**Cause.** The stop cancels the real `open`, which is made again afterwards.

**Open.** No code has been tried. Linux does the same to a process that `SIGSTOP` has stopped: a `cat` that waits for a named pipe then gives the other `ENXIO`.
The origin could hold the pipe open meanwhile, as it does for a forked child. But then the usual writer, which blocks, would no longer wait for the job to go on. It would write and leave during a last checkpoint,
and its bytes would go with the launcher. So that would trade this hang for lost data, unless the cut first saved what such a pipe has had.

**Test.** `tests/bugs/cases/open-during-a-checkpoint-finds-no-reader`.
