# After an exit that was not recorded, the refusal named no remedy

**Showed.** The same command was refused with "already finished" until `remove`, which it did not mention.

**Cause.** That refusal was not of the kind to which the advice is added.

**Fix.** It is now.

**Test.** `tests/bugs/cases/unrecorded-exit-hides-the-remedy`.
