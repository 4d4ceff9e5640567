# `adopted-job-reads-its-piped-input-twice`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** `seq 100000 | sum` is adopted while it works on its first batch, and is stopped before it reads again. `seq 100000 | tessellate resume` should skip the first batch, or halt. It feeds the stream from its first byte, and ends with 0 and a wrong sum.

**Cause.** streams/src/again.rs:109 counts input from the adoption, so none seems to have been read, and there is no hash to differ. Only output knows of `was_adopted` (held.rs, bytes_before_job). Only read.

**Fix.** A later launcher of an adopted job takes no piped input unless `--input-since-adoption` says where it begins. Linux keeps no count of what was read from one pipe.

**Cost.** Without that option the job halts when it needs the pipe.

**Test.** `tests/bugs/cases/adopted-job-reads-its-piped-input-twice`.
