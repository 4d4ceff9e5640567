# Class: hang
# Needs: plain use
# Promise: `no-hang`, `as-linux`, `child-input`: a command that writes to the program is let finish when a checkpoint is due.
# Happens: One `system` starts two writers of named pipes: `gzip -dc`, and one that first builds an index in a file. The program reads the index
#   and then the reads. Natively, and here before, that takes 4 s. Now it stands still, in silence. By the code that lasts 10 minutes.
# Cause: crates/origin/src/files/observed.rs:65 holds the act of any process under the writer's tracer until the program has read the writer's
#   pipe (feeds/ahead.rs:76). The sibling does not have that pipe, and would never have waited for it. Only read; the control fits.
# Fix: Hold only the writers, and what comes after their end. A process that was running beside them is not ahead. Do not hold the whole tracer.
# Control: The checkpoint that falls due while the index is built.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
every=1s
[ -z "${CONTROL:-}" ] || every=1h
seq 500000 | gzip >reads.gz
native=$("$dir/job") || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 --checkpoint-every $every --job-dir "$dir/kept" -- "$dir/job")
status=$?
[ $status != 137 ] || bug "not done after 40 s; natively it takes 4"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
