# `killed-standby-is-not-replaced`

**Found by** the model that fixed `standby-that-dies-with-its-daemon-is-not-replaced`, as a risk of that fix.

**Showed.** Never. A node could have gone on with a job whose user had killed its stand-in launcher.

**Cause.** The daemons now start deputies when such a launcher vanishes.

**Fix.** Those find that its brief has been swept away, and end.

**Test.** `tests/bugs/cases/killed-standby-is-not-replaced`.
