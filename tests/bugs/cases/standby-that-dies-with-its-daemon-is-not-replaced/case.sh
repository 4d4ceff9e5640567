# Class: lost-job
# Needs: two ordinary faults
# Promise: `only-time`, `default-standby`: restarting a node costs only time.
# Happens: a node has taken the job over. Its service is restarted, which kills the daemon and all that it has started. Another node should go on. None does.
#   With HOW=alone only the new launcher is killed, as by the job's user, and then none may. With HOW=early each deputy is killed while it watches.
# Cause: the kernel closes the lifelines in good order, and the daemons take that for the end of the job.
# Control: nothing is killed after the takeover.
# Limit: 300
. "$lib/common/machines.sh"; here=$lib/common build script; ${SITE:-standing} 3
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/script" "append list a" "await go" "append list b" >out 2>"$dir/err" & disown
within 60 grep -q tick "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9
has() { [ -n "$(pids "$@")" ]; }
family() { echo "$1"; for it in $(ps -o pid= --ppid "$1"); do family "$it"; done; }
# kill_services I...: as a service manager does.
kill_services() {
  victims=$(for i; do for it in $(pids $i "$ts node") $(pids $i --deputy-of); do family "$it"; done; done)
  xargs kill -STOP <<<"$victims"; xargs kill -9 <<<"$victims"
  for it in $victims; do within 30 gone $it || unsure "$it outlives SIGKILL"; done
}
restart() {
  for i; do within 10 compgen -G "$dir/var-$i/store/note-*" || echo "node $i has left no note"; done
  kill_services "$@"
  for i; do serve $i; done
}
if [ "${HOW:-}" = early ]; then
  for i in 0 1 2; do within 60 has $i "tessellate deputy" || unsure "no deputy on $i"; pids $i "tessellate deputy" | xargs kill -9; done
elif [ "${HOW:-}" = watching ]; then
  for i in 0 1 2; do within 60 has $i "tessellate deputy" || unsure "no deputy on $i"; pids $i "tessellate deputy" | xargs kill -STOP; done
  restart 0 1 2
else
  within 120 grep -q "going on from" "$job_dir/standby.log" || unsure "no node took over"
  find_it() { for i in 0 1 2; do has $i --deputy-of && on $i "$ts" checkpoint "$job_dir" && return; done; }
  within 60 find_it || unsure "the node does not run the job"
  if [ "${HOW:-}" = alone ]; then
    pids $i --deputy-of | xargs kill -"${SIGNAL:-KILL}"
    [ -z "${SIGNAL:-}" ] || within 60 is_in_state stopped || bug "the job is $(note "s['state']"): $(tail -n 3 "$job_dir/standby.log")"
    is_quiet() { for i in 0 1 2; do ! has $i "tessellate deputy" && ! has $i --deputy-of || return; done; }
    touch go; sleep 3
    within 60 is_quiet && [ "$(xargs <list)" = a ] || bug "a node went on with a job that its user had killed"
    holds "the job stayed killed"
  fi
  if [ -n "${RESTARTED:-}" ]; then restart $RESTARTED; elif [ -z "${CONTROL:-}" ]; then kill_services $i; fi
fi
touch go
within "${WAIT:-120}" is_in_state finished || bug "no node finished the job: $(tail -n 1 "$job_dir/standby.log")"
[ "$(note "s['exit_status']") $(xargs <list)" = "0 a b" ] || bug "the list is '$(xargs <list)'"
has_no_notes() { ! compgen -G "$dir/var-*/store/note-*"; }
[ -z "${RESTARTED:-}" ] || within 60 has_no_notes || bug "a note outlasts its job"
holds "a node finished the job"
