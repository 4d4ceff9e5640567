# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`: a forked child computes beside its parent, at native speed once it has its pages.
# Happens: A forked child looks up a privately mapped reference of 64 MiB at random. Its parent notes its progress 20 times a second with `pwrite`,
#   in another small file that it has mapped read-only. That took a second before. Now it is not done in 40 s.
# Cause: crates/worker/src/guest/child/space.rs:100 gives up the child's pages of all private files, code too, whenever one count for the whole
#   node has grown (crates/paging/src/discard.rs:56). So the child never has its working set. Only read; the control fits.
# Fix: Record which spans were dropped, and give up only those.
# Control: The parent's mapping of the small file.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control})
status=$?
[ $status != 137 ] || bug "not done after 40 s"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
