# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: Four hosts have much memory, and disks of 64 MiB. A heap of 48 MiB must commit again and again, though no one disk holds it twice.
#   A job that is refused for its full disks must be refused again when the command is repeated.
# Limit: 120
. "$here/disks.sh"
hosts a b c d
start --checkpoint-every 1000h -- "$dir/load" 48
within 40 grep -q loaded "$dir/err" || unsure "the heap was not loaded: $(cat "$dir/err")"
checkpoint || bug "the disks have room for the heap, and it has no checkpoint"
kill -9 "$(worker 0)"
within 40 grep -q "going on" "$dir/err" && checkpoint || bug "a second whole checkpoint did not fit"
finish

hosts full1 full2
for attempt in 1 2; do
  "${run[@]}" -- mkdir started && bug "attempt $attempt ran on full disks"
done
holds "the heap had checkpoints, and full disks were refused"
