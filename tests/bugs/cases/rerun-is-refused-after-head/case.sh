# Class: broken promise
# Promise: docs/launching.md: "The job had finished, or the program had failed by itself. | It starts afresh."
# Shows: `tessellate run --job-dir job -- seq 100000 | head -1`, twice. The second is refused with 125, where natively it prints the line again.
# Limit: 90
for attempt in 1 2; do
  timeout 40 "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- seq 100000 | head -1 >out
  status=${PIPESTATUS[0]}
  [ "$attempt $status" = "2 125" ] && bug "the same command is refused"
  [ "$(cat out)" = 1 ] || unsure "status $status, and no line"
done
holds "it ran again"
