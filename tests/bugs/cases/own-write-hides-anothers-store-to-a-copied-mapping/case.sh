# Class: lost data
# Promise: docs/compatibility.md, of a mapping that is a copy: "the job halts if another process changes a page that it holds"
# Shows: one thread adds to a counter in a mapped file, while another calls `pwrite` on the same page. Another process adds once.
#   The job does not halt, and that addition is lost.
# Control: the native run, which is checked first.
# Limit: 200
build job
trial() {
  rm -f go started table; truncate -s 1M table
  "$@" "$dir/job" table >"$dir/out" & local job=$!
  within 30 test -e started || unsure "it did not start"
  "$dir/job" table once; touch go
  ends 30 $job || unsure "it did not end"
  [ $status = 125 ] && return
  [ $status = 0 ] || unsure "status $status"
  [ $(($(od -An -td8 -N8 table))) = $(($(cat "$dir/out") + 1)) ]
}
trial || unsure "it fails natively"
for ((n = 1; SECONDS < 60; n++)); do
  trial "$ts" run --nodes 2 --cores-per-node 1 --checkpoint-every never -- || bug "status 0 in trial $n, and an addition was lost"
done
holds "each of $((n - 1)) jobs halted or had the right sum"
