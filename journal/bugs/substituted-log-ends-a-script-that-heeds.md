# `substituted-log-ends-a-script-that-heeds`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** The run's standard error goes to `2> >(tee log >&2)`, which hides no status. The script would submit itself and `exit $s`, or try again in `until`. It is ended at once, unless the word `pipefail` is somewhere in it. The build before these fixes does the same.

**Cause.** guard/family.rs, `hides_status`, counts the substitution's pipe as a pipeline's, and guard/heed.rs, `may_be_heeded`, then wants that word. Only read.

**While it was open.** Sparing the word `pipefail` if only standard error is piped was built, and this case then held. But the script of [marker-in-a-variable-before-a-kept-status](marker-in-a-variable-before-a-kept-status.md) with such a log, which is now ended in time, then gave a wrong answer. So it was not kept. 0.2.0 documents the same, and `set -o pipefail` avoids it.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/substituted-log-ends-a-script-that-heeds`.
