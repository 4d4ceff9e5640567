# Class: hang
# Promise: docs/children.md: forked children that outlive the program are killed once they do next to nothing
# Shows: a script leaves `while :; do sleep 200; done &` behind. To wait for a command counted as work, so the job did not end. A subshell whose
#   command really works, for longer than an idle one is given, must still finish.
# Seen: at bf8a7ac.
# Limit: 150
mkdir idle busy
(cd busy; exec timeout 120 "$ts" run -n 1 -- bash -c '(sh -c "timeout 40 sha256sum /dev/zero; :"; echo late >result) &') & busy=$!
(cd idle; timeout 120 "$ts" run -n 1 -- bash -c 'while :; do sleep 200 >/dev/null 2>&1; done & exit 3'); idle=$?
wait $busy; status=$?
[ "$idle $status $(cat busy/result)" = "3 0 late" ] && holds "the idle one was killed, and the busy one finished"
bug "statuses $idle and $status, and the result is '$(cat busy/result)'"
