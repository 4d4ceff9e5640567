# `remove` failed on a full disk

**Showed.** It said "No space left on device", and freed nothing.

**Cause.** It had to write a new version of the record before it deleted anything.

**Fix.** If that write fails for want of space, and the launcher has stepped down or is known to be dead, `remove` goes on without it. Otherwise it asks for a little room, since a live launcher is silent on a full disk too.

**Test.** `tests/bugs/cases/remove-fails-on-a-full-disk`.
