# Class: lost data
# Promise: as on Linux, where a child outlives its parent
# Shows: a forked child sleeps through the 5 s after the program's end, and would then have written a file. It was killed with a warning, and the status was 0.
#   So it was with a started program that slept, or waited for a named pipe. A child that could never have gone on must not cost the job its success.
# Seen: at 455349fc.
# Limit: 120
build job; mkfifo fifo
declare -A pids
try() { timeout 90 "$ts" run -n 1 "${@:2}" 2>"$dir/$1.err" & pids[$1]=$!; }
try forked -- "$dir/job"
try started -- "$dir/job" "(sleep 23; echo late >started) &"
try waiting -- "$dir/job" "(cat fifo >waiting) &"
try forked-waiting -- bash -c '(read -r word <fifo; echo "$word" >forked-waiting) &'
try alarmed -- "$dir/job" alarm
try excused --kill-idle-children -- "$dir/job" "cat fifo &"
try paused -- "$dir/job" pause
try timer -- "$dir/job" "sleep 100 &"
ends_with() { wait "${pids[$1]}"; status=$?; cat "$dir/$1.err"; [ $status = "$2" ] || bug "$1: status $status"; }
for name in forked started alarmed; do ends_with $name 0; [ -e $name ] || bug "$name: status 0, and no result"; done
for name in waiting forked-waiting; do ends_with $name 125; done
for name in excused paused timer; do ends_with $name 0; grep -q 'are killed' "$dir/$name.err" || bug "$name: no warning"; done
holds "each child finished, or the status said that it had not"
