# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `default-standby`: a lost machine never costs the right answer. A node stands in only for a world that it shares.
# Happens: each machine has a server of its own on 127.0.0.1, as a local database or cache has. After a takeover the program connects to it for the first
#   time. It should halt, as it does for a Unix socket (ADDRESS=a path on the machine's own disk). It gets the node's server's answer, and the status is 0.
# Cause: only paths reach `world::check` (crates/origin/src/files/abroad.rs:50, 66). An address that means "this machine" does not. Read, and confirmed by the run.
# Fix: halt at a connect or sendto for loopback or an abstract name, unless the job has bound that itself or it is a look-up of a name. Likewise for commands.
# Control: the launcher's machine is not lost.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"
build ask; standing 2; address=${ADDRESS:-7000}
for machine in 0 1 9; do on $machine "$dir/ask" "$address" "table of machine $machine" & disown; done
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/ask" "$address" >out 2>"$dir/err" & disown
within 30 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || power_off 9
touch go
within 120 has_ended || unsure "the job did not end: $(cat "$job_dir/standby.log")"
cat "$job_dir/standby.log"
is_in_state halted && [ -z "${CONTROL:-}" ] && [ ! -s out ] && holds "the job halted first"
[ "$(note "s['exit_status']")" = 0 ] || unsure "the program failed"
[ "$(cat out)" = "table of machine 9" ] || bug "status 0, with the $(cat out)"
holds "the launching machine's server answered"
