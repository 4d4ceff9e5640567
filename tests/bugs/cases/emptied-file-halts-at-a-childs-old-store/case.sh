# Class: lost-job
# Needs: plain use
# Promise: `as-linux`: a file may be cut short under a mapping that is not touched again.
# Happens: A forked child parses a scratch file in place, in a private mapping, tells its parent that it is done with it, and works on. The parent
#   empties the file. Natively, and here before, the status is 0. Now the job halts: "a file that a child has mapped and changed has been cut short".
# Cause: crates/worker/src/guest/child/space.rs:103 writes the child's pages back as soon as a file has changed, and
#   crates/worker/src/guest/child/cache.rs:95 halts since they are past its end. Only read; the message and the control fit.
# Fix: Drop the child's pages that a truncation has cut off, as Linux does. If the file is emptied and grown again while the child sleeps,
#   it wrongly keeps its stores, as it did before.
# Control: The child's store: it only reads.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control} 2>&1)
status=$?
[[ $status != 125 || $said != *"cut short"* ]] || bug "halted: $said"
[ $status = 0 ] || unsure "status $status: $said"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
