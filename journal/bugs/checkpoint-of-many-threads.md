# A job with 6,000 threads could not be saved or loaded

**Showed.** From about 5,900 threads on one node, a checkpoint killed the worker, and a recovery killed the launcher.

**Cause.** All of a node's threads travel in one message, and a message had to fit one frame of 16 MiB.

**Fix.** The mesh cuts a larger message into pieces, and puts it together again. That serves every message, whatever makes it large.

**Test.** `tests/bugs/cases/checkpoint-of-many-threads`. Also `a_message_that_is_too_large_for_a_frame_keeps_its_place`, in `crates/net`.

**Cost.** One new kind of frame.
