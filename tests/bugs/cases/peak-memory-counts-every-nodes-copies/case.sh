# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `getrusage` and /proc give the process's memory. Programs size their work by it.
# Happens: A program with a table of 48 MiB that four nodes read is told that it has 200 MiB. Its peak is the sum of the nodes' own peaks.
# Also: a peak that nobody looked at in time, through a checkpoint and a killed worker; and the same on nodes so small that they evict.
# Control: the native run, which gives the figures. Pages that are filled ahead of their use, and our allocator, may add 16 MiB.
build figures
"$dir/figures" / >"$dir/native" 2>/dev/null || unsure "it fails natively"
for memory in 1G 40M; do
  rm -rf "$dir/job" "$dir/gate" "$dir/err"
  "$ts" run --nodes 4 --cores-per-node 1 --placement spread --memory-per-node $memory --job-dir "$dir/job" -- "$dir/figures" "$dir/gate" >"$dir/$memory" 2>"$dir/err" & job=$!
  within 60 grep -qx freed "$dir/err" && checkpoint || unsure "no checkpoint"
  kill -9 "$(worker 1)"; within 40 grep -q 'going on' "$dir/err" || unsure "no recovery"
  touch "$dir/gate"; ends 30 $job && [ $status = 0 ] || unsure "the job did not finish"
  paste "$dir/native" "$dir/$memory" | tee "$dir/both"
  wrong=$(awk '$1 != $3 || $4 < $2 - 4 || $4 > $2 + 16 { print $1, "is", $4, "MiB, and natively", $2; exit }' "$dir/both")
  [ -z "$wrong" ] || bug "on nodes of $memory, $wrong"
done
holds "all figures are as on Linux"
