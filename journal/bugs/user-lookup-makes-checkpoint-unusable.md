# One look-up of a user made a job impossible to resume

**Showed.** sssd's library maps `/var/lib/sss/mc/passwd` for good. That file changes with every look-up on the machine, so the checkpoint was refused for ever.

**Cause.** Every mapped file counted as an input.

**Fix.** With checkpoints on, sssd's caches seem absent, as `nscd` does, and the library asks the service's socket. An adopted program that has them mapped already is not held to their content.

**Test.** `tests/bugs/cases/user-lookup-makes-checkpoint-unusable`.

**Cost.** Each look-up is a question to sssd.
