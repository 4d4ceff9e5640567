# Class: lost job
# Promise: docs/compatibility.md, of `clone`: "It fails with `EAGAIN`" at the nodes' limit
# Shows: many-forked-children-halt-the-job, where only the standing node has the low limit on descriptors. The job halts.
# Control: 20 children (part of this case).
# Limit: 150
here=$here/../many-forked-children-halt-the-job build job
[ "$(ulimit -Hn)" -ge 1024 ] || unsure "needs a limit of 1,024 descriptors"
printf '#!/bin/sh\nulimit -n 128 && exec "%s" "$@"\n' "$ts" >"$dir/limited"; chmod +x "$dir/limited"
ts=$dir/limited start_daemons 1
run() { timeout 60 "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job.$1" -- "$dir/job" "$1"; }
[ "$(run 20)" = done ] || unsure "the control failed"
said=$(run 150); status=$?
[ "$status $said" = "0 done" ] && holds "it finished"
[ $status = 124 ] && unsure "it was too slow"
bug "status $status: too many children ended the job"
