# Class: lost-job
# Needs: plain use
# Promise: `ulimits`: past its share of `ulimit -Hn`, the program gets EMFILE and a warning. Also `as-linux`.
# Happens: Under `ulimit -n 1024`, a program keeps its buckets open and closes the oldest on EMFILE, while a pool of 64 threads waits in a read of a pipe. On two nodes, with
#   default options and no fault, the job halts: "the program may have 768 files open, but the launcher has room for only 716". Release 0.4.0 finishes it.
#   On 16 nodes or more it halts with no pool at all.
# Cause: The launcher's own descriptors must now fit in half of what is kept back (crates/origin/src/files/quota.rs:44), which is an eighth of the limit. The lines alone
#   may take that eighth, at two descriptors for each of a sixteenth of the limit (crates/worker/src/origin/lines.rs:24), and are never closed. Read, and the control fits.
# Fix: Allow fewer lines, or close idle ones before halting. Better, fix the share at the start from what the launcher will need for its nodes and lines.
# Control: There is no pool.
# Repeats: 3 of 3 runs; the control holds in 3 of 3. Release 0.4.0 holds.
needs prlimit; build cache
threads=64; [ -z "${CONTROL:-}" ] || threads=0
said=$(timeout -s KILL 100 prlimit --nofile=1024 "$ts" run --nodes 2 --memory-per-node 300M -- "$dir/cache" $threads 2000 2>&1); status=$?
[ $status = 125 ] && [[ $said = *"has room for only"* ]] && bug "$said"
[ $status = 0 ] && grep -qx 2000 <<<"$said" || unsure "status $status: $said"
holds "it wrote its 2,000 files"
