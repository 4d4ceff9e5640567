# Idle strangers used up a daemon's descriptors

**Showed.** Under `ulimit -n 500`, 600 silent connections made checkpoints fail and a recovery halt.

**Cause.** The gate kept 512 visitors whatever the limit.

**Fix.** It keeps a quarter of what the limit allows beyond 128, from 8 to 512.

**Test.** `tests/bugs/cases/idle-strangers-use-up-descriptors`.

**Cost.** Under a low limit, more real peers are turned out of a crowded gate and dial again.
