# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `standby-gives-back`; docs/unattended.md: if the node has finished the job, the same command gives its status, and does not run the program again.
# Happens: the launcher's machine is lost, and a node finishes the job. The program adds a row to a table and exits with 1, as one does that has some bad samples.
#   Nobody has had that status. The same command, which is to take the job back, discards the checkpoint and runs the program again, so its rows are there twice.
# Cause: `has_ended` (crates/launcher/src/deputy/office.rs:184) wants `exit_status`, and this record has only `failed_with`. So `make_way` (earlier.rs:75) passes over
#   Way::Unheard, and starts afresh. Read, and the control confirms it.
# Fix: have the first command give that status too, and keep the checkpoint. Only the second may start afresh.
# Control: the program exits with 0.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"
here=$lib/common build steps; standing 2
last="rm nothing" wanted=1; [ -z "${CONTROL:-}" ] || last="say done" wanted=0
run() { on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/steps" "append table first" "await ../go" "append table second" "$last" >out; }
run & disown
within 30 grep -q first table && checkpoint || unsure "no checkpoint"
power_off 9; touch ../go
within 120 has_ended && [ "$(note "s['exit_status']")" = $wanted ] || unsure "no node finished the job: $(cat "$job_dir/standby.log")"
boot 9; run; status=$?
[ "$(xargs <table)" = "first second" ] || bug "the same command gives $status, and the table has: $(xargs <table)"
holds "the same command gives $status, and each row is there once"
