# Class: lost-job
# Needs: two ordinary faults
# Promise: `only-time`, `default-standby`. unattended: another node takes over from one that is lost, "So does one if all standing nodes restart at once"
# Happens: a node has taken the job over. Its service is restarted as `systemctl restart` or a reboot does it: SIGTERM to the daemon and all that it has started.
#   The job stops at a checkpoint, and stands still until somebody gives `resume`, though two nodes are well. With RESTARTED="0 1 2" all are restarted, to the same end.
# Cause: the new launcher is in its daemon's service, and takes that SIGTERM for its user's wish. It stops and says farewell, so each daemon drops its charge (crates/node/src/lifeline/far.rs, `attend`). Only read.
# Fix: a deputy whose own daemon has had SIGTERM too should take its checkpoint and leave with no farewell, keeping its brief and its hold on the record.
# Control: SIGKILL in place of SIGTERM.
# Repeats: 2 of 2 runs, and 1 of 1 with all three nodes; the control 0 of 1
# Limit: 300
. "$lib/common/machines.sh"; here=$lib/common build script; standing 3
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/script" "append list a" "await go" "append list b" >out 2>"$dir/err" & disown
within 60 grep -q tick "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9
has() { [ -n "$(pids "$@")" ]; }
family() { echo "$1"; for it in $(ps -o pid= --ppid "$1"); do family "$it"; done; }
members() { for i; do for it in $(pids $i "$ts node") $(pids $i --deputy-of); do family "$it"; done; done | sort -u; }
within 120 grep -q "going on from" "$job_dir/standby.log" || unsure "no node took over"
find_it() { for i in 0 1 2; do has $i --deputy-of && on $i "$ts" checkpoint "$job_dir" && return; done; }
within 60 find_it || unsure "the node does not run the job"
restarted=${RESTARTED:-$i} victims=$(members $restarted) end=$((SECONDS + 15))
if [ -z "${CONTROL:-}" ]; then
  xargs kill -TERM <<<"$victims"
  for it in $victims; do within $((end - SECONDS)) gone $it; done
  echo "the service took $((SECONDS + 15 - end)) s to end"
fi
victims=$(members $restarted)
xargs -r kill -STOP <<<"$victims"; xargs -r kill -9 <<<"$victims"
for it in $victims; do within 30 gone $it || unsure "$it outlives SIGKILL"; done
for i in $restarted; do serve $i; done
touch go
within 75 is_in_state finished || bug "the job is $(note "s['state']"): $(tail -n 1 "$job_dir/standby.log")"
[ "$(note "s['exit_status']") $(xargs <list)" = "0 a b" ] || bug "the list is '$(xargs <list)'"
holds "a node finished the job"
