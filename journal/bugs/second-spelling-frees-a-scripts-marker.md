# `second-spelling-frees-a-scripts-marker`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of f06edb97. A script ignores its run's status, makes `$s.done` and submits itself. Its text also has `${s}.done`, `$next.done` or `a.done`. The run is stopped. The marker is made, and the next submission gives 0 with 30 of 60 lines.

**Cause.** guard/marker.rs `is_clear` drops a marker whose end follows any other spelling of a variable. hold.rs `is_another` frees a name that is spelt out. Read.

**Fix.** That part of f06edb97 is undone.

**Cost.** [`file-with-a-markers-end-stops-a-resubmission`](file-with-a-markers-end-stops-a-resubmission.md) is open again.

**Test.** `tests/bugs/cases/second-spelling-frees-a-scripts-marker`.
