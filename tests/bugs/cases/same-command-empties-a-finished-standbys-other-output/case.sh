# Class: lost-data
# Needs: an ordinary fault
# Promise: `standby-gives-back`, `same-command`: if the node has finished the job, the same command gives its status; output files return.
# Happens: the job writes its result to `3>result`. The launcher's machine is lost, and a node finishes the job. The user gives the same command to take it back,
#   and its shell empties both outputs. Standard output is put back. The result is not: the status is 125, and no checkpoint is left. The whole job must run again.
#   If the node has not yet finished, both come back.
# Cause: only files with `state.given` are copied at the end (crates/rollback/src/tracker/syncing.rs:137), and a deputy is started with standard output alone
#   (crates/launcher/src/deputy/mod.rs, `command`). Only read.
# Fix: have a deputy keep a copy of each file in `Commission::outputs`. A plain `resume` without the `3>` may have the same gap.
# Control: the result goes to standard output.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"
build two-lines; standing 2
run() { on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/two-lines" "$1"; }
give() { if [ -n "${CONTROL:-}" ]; then run 1 >result 3>out; else run 3 >out 3>result; fi; }
give & disown
within 30 grep -q first result && checkpoint || unsure "no checkpoint"
power_off 9; touch ../go
within 120 has_ended && [ "$(xargs <result)" = "first second" ] || unsure "no node finished the job: $(cat "$job_dir/standby.log")"
boot 9; give; status=$?
[ $status = 0 ] && [ "$(xargs <result)" = "first second" ] || bug "the same command gives $status, and the result has $(wc -c <result) bytes"
holds "the result is back"
