# `err-trap-of-two-commands-cannot-resubmit`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script has `trap 'qsub $0; exit 1' ERR`. Its run is stopped. It is ended before the trap, so nothing submits the job again.

**Cause.** `Text::commands` in guard/heed.rs splits at a `;` inside quotes, and `may_test_a_run` wants `trap` and `ERR` in one piece. `traps` splits likewise. Read, and confirmed by the control.

**While it was open.** No fix has been tried, for the reason that [trap-with-a-semicolon-is-not-run](trap-with-a-semicolon-is-not-run.md) gives.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/err-trap-of-two-commands-cannot-resubmit`.
