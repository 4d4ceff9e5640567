# `restarted-daemons-forget-a-lost-launcher`

**Found by** the model that fixed [`standby-dies-with-every-daemon`](standby-dies-with-every-daemon.md), by looking for the same mistake.

**Showed.** The launcher's machine was lost, and every node's service was restarted before one had taken over. None ever did.

**Cause.** A daemon kept its launcher's terms only in memory.

**Fix.** The same note.

**Cost.** None.

**Test.** `tests/bugs/cases/restarted-daemons-forget-a-lost-launcher`.
