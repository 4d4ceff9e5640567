# Class: lost-job
# Needs: plain use
# Promise: drain-join: a drain is refused unless the heap leaves a sixteenth of the others' memory free.
# Happens: A regression. A program clears a private mapping of a file of 300 MiB, on three nodes of 128 MiB. 0.2.0 refuses to drain
#   one, and the job finishes. Now the drain is accepted, and halts the healthy job: "out of memory".
# Cause: crates/checkpoint/src/index.rs:61 counts only stored pages, but crates/worker/src/checkpoint/load.rs (`to_install`) also loads
#   zeroes over a file or in a child's snapshot. crates/launcher/src/epoch/rounds/take.rs:218 believes the count. Confirmed by the control.
# Fix: Count what `to_install` loads. The same count decides whether a recovery waits for nodes, and how pages are dealt.
# Control: It fills the mapping with ones.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" && truncate -s 300M table || unsure "no file"
filler=0; [ -z "${CONTROL:-}" ] || filler=1
start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 128M -- "$dir/guest" $filler 2> >(tee err >&2) >out &
job=$!
within 40 grep -q filled err || unsure "the program did not get going"
timeout 40 "$ts" drain "$dir/job" 2; drained=$?
touch go
ends 30 $job || bug "drain gave $drained, and the job hangs: $("$ts" status "$dir/job" | head -3)"
[ "$status:$(cat out)" = 0:76800 ] && holds "drain gave $drained, and the job finished"
bug "drain gave $drained, and the job ended with $status"
