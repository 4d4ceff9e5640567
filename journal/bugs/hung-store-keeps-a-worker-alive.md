# `hung-store-keeps-a-worker-alive`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A node's store hangs, as on a dead disk or server. Its worker is paused, and the launcher is killed. That worker is still there 40 s later, with its memory. With such a store every recovery also took 8.5 s, even after the store was left out.

**Cause.** crates/node/src/daemon.rs:238 and :250 read the store's ledger each second (crates/store/src/server.rs:102), on the one thread that ends the worker. That thread sticks, so it hears no order and counts no grace. Read, and the control confirms the trigger.

**Fix.** A thread of its own reads the fence for each worker, and sets a flag.

**Test.** `tests/bugs/cases/hung-store-keeps-a-worker-alive`.
