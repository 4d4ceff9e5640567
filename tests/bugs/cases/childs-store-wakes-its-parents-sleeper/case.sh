# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`, `locks`: a sleeper keeps its place through a `fork`, and a child's stores do nothing to its parent.
# Happens: A thread sleeps in FUTEX_WAIT on an initialised global whose page has had no store. A forked child stores to that page and exits. The
#   sleeper's call returns 0, and the real wake finds nobody. Natively, and here before, it sleeps on. futex(2) allows a spurious wake, so this is slight.
# Cause: crates/worker/src/faults/mod.rs:480 now undoes the store by a discard, which wakes the page's queue, where sleepers now stay through
#   a stop. `mremap` onto a sleeper's page does the same now. Only read; the control fits.
# Fix: Have a discard tell its waiters to compare and wait again, without returning.
# Control: The child's store.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
