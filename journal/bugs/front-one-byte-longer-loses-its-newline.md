# `front-one-byte-longer-loses-its-newline`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** The script is `{ step; tessellate run -- tool; } >report`. After a stop the step's line is one byte longer, as from 9 to 10, or node9 to node10. The job's output overwrites that line's end: the report begins "10one". The status is 0, and there is no warning.

**Cause.** Messages of ours may follow a front, and a lone newline passed for the start of one.

**Fix.** A message begins with a newline only after the program's output, so one just behind the front is the script's (`restore/given.rs`).

**Test.** `tests/bugs/cases/front-one-byte-longer-loses-its-newline`.
