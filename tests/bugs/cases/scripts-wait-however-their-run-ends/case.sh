# Class: wrong-answer
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished
# Shows: the table of common/script-table.sh, under a mock of PBS, with more ways to take the output and to end. A lost node halts the
#   run, or SIGTERM reaches the script, the launcher or a worker before all the rest.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
. "$lib/common/script-table.sh"
where='--nodes 2' endings=(loss script-first launcher-first worker-first)
ways[question]='cd . || exit; RUN >draft; echo "$(date)"; sort -n -o out draft'
submit() { env --default-signal PBS_JOBID=7.head setsid "$1" >"$dir/said" 2>&1 & script=$!; }
await_end() {
  ends 60 $script || bug "the script did not end: $(cat "$dir/said")"
  cat "$dir/said"; has_succeeded=; [ $status != 0 ] || has_succeeded=yes
}
terminate() {
  case $2 in script) kill $script ;; launcher) kill "$1" ;; worker) kill "$(worker 1)" ;; esac
  kill -TERM -$script
}
table 0
holds "each script succeeded only with the whole output"
