# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux` and `locks`: a cancelled thread runs its clean-up, so a mutex that it guards is freed.
# Happens: A thread that may be cancelled at any time holds a guard, as a C++ destructor would, and polls the clock. Natively its clean-up always runs
#   when it is cancelled. Here it is often skipped, in silence. `backtrace` in a handler stops short in the same place, and an exception that a
#   handler throws would find no catcher.
# Cause: crates/sys/src/vdso/image.rs makes a vDSO with no unwind tables, so unwinding ends at a signal that came inside it. Only read; the control
#   fits.
# Fix: Give it PT_GNU_EH_FRAME, or deliver a signal only outside it.
# Control: The clock: the thread only counts.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job -fexceptions
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
