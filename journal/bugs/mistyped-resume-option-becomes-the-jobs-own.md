# A mistyped option of `resume` became the job's own

**Showed.** A resume with a mistyped `--store` or `--hosts` was refused, rightly. From then on a plain `resume` failed too, and `remove` cleaned the wrong place.

**Cause.** The new nodes, key and memory were written in the record with the claim, before anything had been tried.

**Fix.** Nodes, stores and the key go into the record once the roll call has found the whole checkpoint, and the other options once the epoch is open. A launcher that halts before any thread has run puts the former ones back.

**Test.** `tests/bugs/cases/mistyped-resume-option-becomes-the-jobs-own`.

**Cost.** A takeover writes the record up to twice more.
