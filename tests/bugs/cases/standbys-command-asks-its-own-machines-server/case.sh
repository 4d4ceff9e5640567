# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `default-standby`: a lost machine never costs the right answer. A node stands in only for a world that it shares.
# Happens: each machine has servers of its own, on 127.0.0.1 and at a path in /run. After a takeover, a command of the job's connects to one, or the program
#   itself to that in /run. The job should halt. It gets the node's server's answer, and the status is 0. Commands that start their own servers must go on.
# Cause: a command's `connect` is not among the calls that are followed, and all of /run passes for the system's own files.
# Control: the launcher's machine is not lost.
# Limit: 300
. "$lib/common/machines.sh"
build ask; build later; standing 2; touch go
for machine in 0 1 9; do
  on $machine mount -t tmpfs run /run || unsure "no /run of its own"
  for address in 7000 /run/table; do
    on $machine "$dir/ask" $address "table of machine $machine" & disown
    within 30 on $machine "$dir/ask" $address || unsure "no server"
  done
done
rm go
start() {
  on 9 "$ts" run "${where[@]}" --job-dir "$dir/job-$1" -- "${@:2}" >"$1.out" 2>"$dir/$1.err" & disown
  within 60 grep -q waiting "$dir/$1.err" && "$ts" checkpoint "$dir/job-$1" || unsure "no checkpoint: $(cat "$dir/$1.err")"
}
start port "$dir/later" "$dir/ask 7000"
start path "$dir/later" "$dir/ask /run/table"
start program "$dir/ask" /run/table
start own "$dir/later" "$dir/ask 7001 one & a=\$!; $dir/ask own.socket two & b=\$!
  until grep -q ':1B59 00000000:0000 0A' /proc/net/tcp && grep -q ' 00010000 .*own.socket' /proc/net/unix; do sleep .1; done
  id >/dev/null; getent ahosts localhost >/dev/null; $dir/ask 7001; $dir/ask $PWD/own.socket; kill \$a \$b; wait"
[ -n "${CONTROL:-}" ] || power_off 9
touch go
wrong=
for job in port path program own; do
  job_dir=$dir/job-$job
  within 150 has_ended || unsure "$job did not end: $(cat "$job_dir/standby.log")"
  cat "$job_dir/standby.log"
  case "$job $(note "s['exit_status']") $(xargs <$job.out)" in
    "own 0 one two" | p*" 0 table of machine 9") ;;
    p*" 125 ") grep -q "is not what it was" "$job_dir/standby.log" || unsure "$job halted for another reason" ;;
    *) wrong="$wrong $job gave $(note "s['exit_status']"), with '$(xargs <$job.out)'." ;;
  esac
done
[ -z "$wrong" ] || bug "$wrong"
holds "no job heard another machine's server, and one heard its own"
