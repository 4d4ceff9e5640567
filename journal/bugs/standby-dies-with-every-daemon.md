# `standby-dies-with-every-daemon`

**Found by** the model that fixed `standby-that-dies-with-its-daemon-is-not-replaced`.

**Showed.** After a takeover, every node's service was restarted at once. The job stood still, with its checkpoint, until `resume`.

**Cause.** The new launcher dies with its daemon, and a daemon keeps its launcher's terms only in memory.

**Open.** Not tried: a daemon could keep them in its store, and start a deputy when it comes up.

**Test.** `tests/bugs/cases/standby-dies-with-every-daemon`.
