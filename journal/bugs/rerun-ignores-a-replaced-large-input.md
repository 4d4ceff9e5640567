# A rerun ignored a replaced large input

**Showed.** An input of over 256 MiB was replaced by another of the same size and time. The answer mixed the two.

**Cause.** Only its size and time were kept.

**Fix.** [Every input is hashed](../failures/same-command.md), in the background, and a checkpoint waits for that.

**Test.** `tests/bugs/cases/rerun-ignores-a-replaced-large-input`.

**Cost.** A job reads all of each input once more, and so does each launcher that goes on with it.
