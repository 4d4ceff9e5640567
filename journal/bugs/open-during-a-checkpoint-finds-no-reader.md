# `open-during-a-checkpoint-finds-no-reader`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program waits in the `open` of a named pipe. During a checkpoint, another process's `open` with `O_NONBLOCK` gets `ENXIO`.

**Cause.** The stop cancels the real `open`, which is made again afterwards.

**Open.** No code has been tried. The origin could hold the pipe open meanwhile, as it does for a forked child. But a writer could then come, write and go during the cut, and a rollback would lose its bytes in silence. So the cut must first count such a pipe as open.

**Test.** `tests/bugs/cases/open-during-a-checkpoint-finds-no-reader`.
