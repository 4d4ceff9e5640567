# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`; compatibility.md, `mmap`: "A private mapping shows later changes to its file".
# Happens: A forked child reads a private, read-only mapping, changes another page of the file with `pwrite`, and reads that page. Natively it sees
#   the new byte. Here it sees the old one, with status 0. It misses its parent's writes too. Nobody stores to any mapping, so this is not
#   private-mapping-misses-unsaved-stores.
# Cause: crates/linux/src/memory/shared_files.rs:110 follows only private views. A child's are kept as Sharing::Forked
#   (worker/src/guest/child/areas.rs, make_room), and its runner caches 64 KiB around each fault. Only read.
# Fix: Drop the unchanged pages of those regions too, in the job and in each runner.
# Control: The fork.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
