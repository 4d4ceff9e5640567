# `reported-status-frees-the-marker`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script keeps its run's status only to write or mail it at the end, and would not fail by itself. The run is stopped. The script makes its marker, as after a success. The next submission skips the run, and gives 0 with 30 of 60 lines. The marker's name is spelt out.

**Cause.** `own_steps` in guard/rehearsal/leave.rs grants every step up to the last that differs, so a report at the end frees all before it. The rule for markers does not catch it: guard/marker.rs knows neither `if [ -f done ]; then ...; else RUN; fi` nor `test -f`. That also lets the script of marker-before-a-kept-status-skips-the-run through in those two spellings, against the README's "spelt out". Read, and confirmed by the control.

**Fix.** A marker is known also by `test`, and by a run in the `else` branch, unless the first branch has a run too. [A name in a variable](marker-in-a-variable-before-a-kept-status.md) is left, whether the status is then given or only reported.

**Cost.** None is known.

**Test.** `tests/bugs/cases/reported-status-frees-the-marker`.
