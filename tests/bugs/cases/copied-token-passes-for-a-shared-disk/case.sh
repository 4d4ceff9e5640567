# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `only-time`, `default-standby`: a node stands in only where it shares the job's files.
# Happens: an argument names a directory on the launching machine's own disk, as /scratch/ref. While the job runs, its user stages that directory on the nodes' disks
#   with `cp -a`, as `rsync -aX` would. The launcher's machine is lost. A node takes its whole disk for the launcher's, reads its own stale file in another
#   directory there, and ends with 0.
# Cause: the token is an extended attribute, which a copy keeps. `Tokens::found` (crates/hostfs/src/world/token.rs:36) compares only its value. Read, and the
#   control confirms it.
# Fix: put the directory's inode number and time of birth in the brief too, or change the value with each beat of the record.
# Control: the copy is made with `cp -r`.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"
here=$lib/common build steps; standing 2
mkdir "$dir/local-9/ref"; echo fresh >"$dir/local-9/sample"; echo stale | tee "$dir"/local-{0,1}/sample >/dev/null
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/steps" "$dir/local/ref" "append table first" "await go" "sh cat $dir/local/sample" >out & disown
within 30 grep -q first table && checkpoint || unsure "no checkpoint"
how=-a; [ -z "${CONTROL:-}" ] || how=-r
for machine in 0 1; do cp $how "$dir/local-9/ref" "$dir/local-$machine/"; done
sleep 5; power_off 9; touch go
within 120 eval 'has_ended || grep "nothing shows" "$job_dir/standby.log"' || unsure "no node came"
cat "$job_dir/standby.log"
grep -q stale out && bug "status $(note "s['exit_status']"), with the node's own stale sample"
grep -q "nothing shows" "$job_dir/standby.log" || unsure "the job ended otherwise"
holds "the node did not use its own disk"
