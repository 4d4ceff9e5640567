# Class: wrong-answer
# Needs: plain use
# Promise: `order`: every load returns the latest store to that address. A program that is right on one x86 machine is right here.
# Happens: A forked child stores two aligned words of shared memory at once, as compilers do for neighbouring fields. Its parent stores whole values
#   to the second word, and reads it. Natively it only ever finds a value that was stored. Here it finds halves of two.
# Cause: crates/worker/src/guest/child/shared.rs (commit) stores to the words after the first only the bytes that differ from the child's copy,
#   whatever the others hold by then. Only read; the control fits.
# Fix: Work out the operand's bytes for every word, and store all of them.
# Control: The width: the child stores one word at a time.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 1 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
