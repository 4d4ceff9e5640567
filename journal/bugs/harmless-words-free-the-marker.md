# `harmless-words-free-the-marker`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script begins with `cd . || exit`, ignores its run's status, and makes a marker. It traps no signal and tests no file after the run. But it has an EXIT trap and the word "determine", or ends with `echo $(date)`, `cd ..` or `a && b`. The run stops. The next submission publishes 30 of 60 lines with 0. All four held at 761494e3. The last three widen script-that-asks-a-question-makes-its-marker.

**Cause.** crates/hosts/src/guard/heed.rs, `may_trap_a_warning`, finds "term" anywhere. rehearsal/mod.rs, `is_certain`, also counts questions that come after the marker. Read, and the control fits.

**Fix.** A question no longer voids a rehearsal: see [script-that-asks-a-question-makes-its-marker](script-that-asks-a-question-makes-its-marker.md). A trap is known by its own signals, and frees only its own steps.

**Cost.** As there.

**Test.** `tests/bugs/cases/harmless-words-free-the-marker`.
