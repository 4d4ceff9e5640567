# `lone-launcher-loses-its-last-output`

**Found by** a review of the manual, which admitted it.

**Showed.** A job is down to one machine when its program ends. Its launcher is killed while it releases the output. `resume` says that the job has already ended, and nothing gives the rest.

**Cause.** The exit and its output were kept only in the stores, which take nothing without a second machine.

**Fix.** If they refuse it, the same is written to the undo directory (`commit/last_words.rs`), and a later launcher releases it from there. A job that has never had a checkpoint does without, since its command would start afresh and never look.

**Cost.** One more copy of the last output, and a sync, in that case only. It is lost with the undo directory, and the job then halts as before.

**Test.** `tests/bugs/cases/lone-launcher-loses-its-last-output`.
