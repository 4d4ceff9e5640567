# Class: hang
# Needs: an ordinary fault
# Promise: `stop-if-stuck`: a program that makes no progress for that long is stopped.
# Happens: The launcher's machine is lost, and a node takes the job over. The program then waits for good, and nothing stops it.
# Cause: The option was not among those that a deputy is given.
# Control: No machine is lost.
# Limit: 240
. "$lib/common/machines.sh"; needs perl; standing 3
tool='until (-e "../go") { warn "tick ", time, "\n"; select undef, undef, undef, .2 } sleep'
on 9 "$ts" run "${where[@]}" --stop-if-stuck 5s --job-dir "$job_dir" -- perl -e "$tool" >out 2>"$dir/err" & disown
within 30 grep -q tick "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || { power_off 9; within 90 grep -q tick "$job_dir/standby.log" || unsure "no node took over"; }
touch ../go
within 60 grep -qs 'no progress' "$dir/err" "$job_dir/standby.log" || bug "the stuck program has not been stopped"
holds "the stuck program was stopped"
