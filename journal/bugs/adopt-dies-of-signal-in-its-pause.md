# adopt-dies-of-signal-in-its-pause

**Showed.** A `SIGUSR1` that was sent to the program during its adoption killed the launcher just after the hand-over.

**Cause.** The proxy passed it on before the launcher caught any signal.

**Fix.** The launcher catches signals from before the hand-over, and acts on them once the job runs.

**Test.** `tests/bugs/cases/adopt-dies-of-signal-in-its-pause`.
