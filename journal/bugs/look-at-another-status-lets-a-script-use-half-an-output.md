# `look-at-another-status-lets-a-script-use-half-an-output`

**Found by** a model that read the fixes to pipelines.

**Showed.** A batch script has a `&&` somewhere, or is Python's, and ignores the status of its run. The run stops. The next step publishes half of the output, and the one after it removes the input. The job does fail.

**Cause.** The guard judged a script by its text alone, and watched one that goes on only for its exit.

**Fix.** It follows [every step of such a script](../operating/overseeing-a-script.md#judging-steps-and-not-text), and ends it before one can use what the run has written.

**Cost.** Until the run is finished, a script is ended if it reads or moves any of its outputs, even to count or keep them, or removes an input. `--script-checks-status` lifts both. Its calls are slower meanwhile.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/look-at-another-status-lets-a-script-use-half-an-output`.
