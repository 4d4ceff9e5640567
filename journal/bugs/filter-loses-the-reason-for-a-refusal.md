# `filter-loses-the-reason-for-a-refusal`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A batch script has `set -eo pipefail; RUN 2>&1 | grep -v progress >log`. The run is refused, and the reason is nowhere: the log is empty. So it is with sed, awk or gzip, and whatever else of the program's they had in their buffers. With 9886dfa4 the log had it.

**Cause.** crates/hosts/src/guard/end.rs:56, `end_consumers`, now ends the readers after a halt too, by `exit_group`, with their buffers. Read, and the control fits.

**Fix.** Where standard error is piped, its readers see the end after a halt, as they used to.

**Cost.** None.

**Test.** `tests/bugs/cases/filter-loses-the-reason-for-a-refusal`.
