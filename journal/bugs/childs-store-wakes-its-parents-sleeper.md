# `childs-store-wakes-its-parents-sleeper`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A thread sleeps in FUTEX_WAIT on an initialised global whose page has had no store. A forked child stores to that page and exits. The sleeper's call returns 0, and the real wake finds nobody. Natively, and here before, it sleeps on. futex(2) allows a spurious wake, so this is slight.

**Cause.** crates/worker/src/faults/mod.rs:480 now undoes the store by a discard, which wakes the page's queue, where sleepers now stay through a stop. `mremap` onto a sleeper's page does the same now. Only read; the control fits.

**Fix.** The page is emptied where it is, and keeps its queue. A page that is really discarded still wakes its sleepers early, as futex(2) allows.

**Test.** `tests/bugs/cases/childs-store-wakes-its-parents-sleeper`.
