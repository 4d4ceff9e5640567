# Class: broken promise
# Promise: docs/promises.md: a child that is left when the job ends is killed, with a warning; status 0 means that the whole output is on disk
# Shows: a command outlives the program by more than 5 s. The job gave status 0 while that had yet to write its result, and a daemon ran on for good.
#   And a forked child that waited for the output of such a command was killed as idle.
# Seen: at 455349fc.
# Limit: 90
needs setsid; build job
timeout 60 "$ts" run -n 1 -- "$dir/job" "setsid sh -c 'echo \$\$ >pid; exec sleep 70' &" 3 2>err & daemons=$!
timeout 60 "$ts" run -n 1 -- bash -c 'sh -c "sleep 7; echo late" | { read -r word; echo "$word" >piped; } &' & pipeline=$!
timeout 60 "$ts" run -n 1 -- "$dir/job" "(sleep 7; echo late) >result &" 0
said="$? $(cat result)"
wait $daemons; status=$?
gone "$(cat pid)" || { kill -9 "$(cat pid)"; bug "the daemon outlived its job"; }
[ "$said" = "0 late" ] || bug "status and result at the job's end: $said"
wait $pipeline && [ "$(cat piped)" = late ] || bug "a forked child was killed while it waited for a command beside it"
[ $status = 3 ] && grep -q 'are killed' err || bug "status $status: $(cat err)"
holds "one finished first, and the other was killed"
