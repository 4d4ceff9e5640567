# `stop-waits-behind-a-checkpoint-that-cannot-be-taken`

**Found by** a model that tested stops, and wrote none of the code.

**Showed.** While no checkpoint could be taken, a stop lasted up to a minute.

**Cause.** It first waited for the 30 s in which the checkpoint under way was tried again.

**Fix.** That one gives way to the stop. The stop's own 30 s stay, since the program may yet come to a state that can be saved.

**Cost.** None.

**Test.** `tests/bugs/cases/stop-waits-behind-a-checkpoint-that-cannot-be-taken`.
