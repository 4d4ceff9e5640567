# `replaced-error-log-gets-its-lines-twice`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A job with `2>>err` is stopped. The file is replaced by an equal copy, as by an editor, `sed -i` or `rsync`. The same command gives 0, and all earlier lines are there twice. It held at 761494e3.

**Cause.** crates/streams/src/errors.rs, `take_back`: `load` drops a file with another birth, so `is_lost` never looks at its bytes. Read, and the control fits.

**Fix.** Before a refill, the last bytes are sought at their place in the present file, whatever its birth.

**Test.** `tests/bugs/cases/replaced-error-log-gets-its-lines-twice`.
