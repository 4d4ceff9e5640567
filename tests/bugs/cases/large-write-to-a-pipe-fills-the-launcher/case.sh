# Class: broken-promise
# Needs: plain use
# Promise: `memory-budget`: a node holds at most `--memory-per-node`, and 500 MB for the runtime on top.
# Happens: A program on three nodes of 500 MB prints a table of 1 GiB with one `fwrite`, down a pipe. The launcher takes 2,050 MiB of its own for that, where
#   release 0.4.0 took 12. No budget leaves room for it, so under a scheduler's limit the job would be killed, and again at each try. Linux takes up to 2 GiB in
#   one write.
# Cause: `LongWrite::Held` (crates/origin/src/files/write.rs:238) collects the whole write in memory, and `Spool::add` copies it. For a log or a terminal,
#   `next_portion` (crates/streams/src/release.rs) reads it whole once more. Read, and the control confirms it.
# Fix: Collect a long write in a scratch file, or in the spool beyond its end, and release it from a mapping of that.
# Control: It writes 1 MiB at a time.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 holds
build dump
piece=$((1 << 30)); [ -z "${CONTROL:-}" ] || piece=$((1 << 20))
"$ts" run --nodes 3 --memory-per-node 500M --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/dump" $piece > >(wc -c >../count) & job=$!
peak=0
while now=$(awk '/^RssAnon/ { print int($2 / 1024) }' /proc/$job/status 2>/dev/null) && [ -n "$now" ]; do peak=$((now > peak ? now : peak)); sleep .05; done
wait $job && within 5 grep -qx $((1 << 30)) ../count || unsure "the job failed"
[ $peak -le 500 ] || bug "the launcher took $peak MiB of its own, where a node may have 500"
holds "the launcher took $peak MiB"
