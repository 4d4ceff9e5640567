# A stranger on a lost node's port held up recovery

**Showed.** A server that sent one byte every 3 s made each call to that address take 8 minutes.

**Cause.** The dialler's patience was for each `read`.

**Fix.** It is for the whole greeting, which is all that is read before the other end has proved that it holds the key.

**Test.** `tests/bugs/cases/stranger-on-a-lost-nodes-port`.
