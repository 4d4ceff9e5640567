# One bad mirror stopped all commits

**Showed.** A mirror that answered and showed room, but took no file, failed every checkpoint of the job. A quota does that, and so does a failing disk.

**Cause.** Mirrors were chosen only by the room that they showed, and a commit needs every one that is chosen.

**Fix.** A mirror that spoils a checkpoint is left out until it passes a trial, and the checkpoint is taken again at once, up to three times. If no other has room, all are tried again.
A recovery, which two such mirrors used to halt, no longer counts their failures among its five attempts.

**Test.** `tests/bugs/cases/one-bad-mirror-stops-all-commits`.

**Cost.** A checkpoint that fits in no mirror is tried four times before it fails.
