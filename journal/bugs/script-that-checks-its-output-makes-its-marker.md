# `script-that-checks-its-output-makes-its-marker`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A script looks at no status: `RUN >draft; touch done`, then `cp draft out; wc -l <out`. The run stops, the marker is made, and the next submission publishes 30 of 60 lines with 0. So it is if the last line is `test -s out`. 9886dfa4 ended both before the marker.

**Cause.** crates/hosts/src/guard/rehearsal/mod.rs:72, `compare`, returns Heeds if the failed copy's status is not 0, before it asks `is_sound`. Both copies fail here, only because `cp` was pretended. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) no longer excuses a script whose text looks at no status.

**Cost.** None.

**Test.** `tests/bugs/cases/script-that-checks-its-output-makes-its-marker`.
