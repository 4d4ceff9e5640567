# Class: wrong answer
# Promise: docs/launching.md: "Neither Ctrl-C nor `kill -9` leaves any process behind"
# Shows: a command leaves a daemon, with a session and an environment of its own. It went on writing after `kill -9` of the launcher, beside whatever
#   went on with the job. After the program's own end it must have time to finish, though, and its output must still arrive.
# Seen: at 13fc655.
# Limit: 90
needs setsid; build job
"$ts" run -n 2 -- "$dir/job" "setsid env -i sh -c 'echo \$\$ >$dir/pid; exec sleep 60' >/dev/null 2>&1 & sleep 60" & job=$!
within 20 test -s "$dir/pid" || unsure "it did not start"
kill -9 $job
within 15 gone "$(cat "$dir/pid")" || { kill -9 "$(cat "$dir/pid")"; bug "the daemon outlived the launcher"; }

{ timeout 30 "$ts" run -n 2 -- "$dir/job" "echo early; (sleep 1; echo late) &"; echo $? >"$dir/go"; } | cat >out
[ "$(cat "$dir/go" out | xargs)" = "0 early late" ] || bug "after the program's end: $(cat "$dir/go" out | xargs)"
holds "it died with the launcher, and outlived the program"
