# `untraced-script-makes-its-marker`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A script that cannot be traced looks at some status, but not at its run's. The run stops, and the script makes its marker. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** Without a rehearsal, only the text is judged, and that may heed the run.

**While it was open.** Ending every script that cannot be traced was built. This case then held, but `until RUN; do ...; done` was killed before its retry, which is promised. Where Yama forbids tracing an ancestor, that would befall every script that tries again or requeues itself. Without `ptrace`, a script's next step can be neither foreseen nor held.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/untraced-script-makes-its-marker`.
