# `file-with-a-markers-end-stops-a-resubmission`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A script skips its run if `$s.txt` is there. If the job's directory is left after the run, it submits itself by `qsub $0 >jobid.txt`, and leaves. It is ended at the redirection, and nothing is queued. A regression of c57f5305.

**Cause.** `may_be` in guard/marker.rs takes each new file that ends in `.txt` for the marker, even one that the script has leave for. Read, and confirmed by the control.

**While it was open.** A fix was built in f06edb97: a name that the text spells out was no marker, nor was any whose end follows other variables too. This case held. But it gave [`second-spelling-frees-a-scripts-marker`](second-spelling-frees-a-scripts-marker.md). A wrong answer is worse than this bug, so that fix was undone.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/file-with-a-markers-end-stops-a-resubmission`.
