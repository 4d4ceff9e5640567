# Class: wrong answer
# Promise: signals behave as on one machine. When `kill` returns, the signal is there for whichever thread unblocks it.
# Shows: every thread blocks a signal. One sends it to the process, and then tells another to unblock it. That runs no handler,
#   if the launcher's word to its node is slower than the nodes' to each other. Here some of the launcher's packets are dropped.
# Control: the native run, which is checked first.
# Limit: 300
. "$lib/common/network.sh"
build job
[[ $("$dir/job" other 1) = "0 "* ]] || unsure "it fails natively"
start_network 3
for sender in other main; do
  rm -f started
  at hub timeout -s KILL 120 "$ts" run --hosts "$hosts" --key "$dir/key" --placement spread --checkpoint-every never -- "$dir/job" $sender 15 >"$dir/$sender" & job=$!
  within 60 test -e started || unsure "it did not start"
  for ((n = 0; ; n++)); do
    gone $job && break
    node=10.9.0.$((n % 3 + 1))
    at hub sh -c "ip neighbour replace $node lladdr 02:00:00:00:00:01 dev hub; sleep .1; ip neighbour del $node dev hub; sleep .3"
  done
  wait $job || bug "the job failed or hung"
  read -r missed rounds <"$dir/$sender"
  [ "$missed" = 0 ] || bug "with the $sender thread sending, no handler ran in $missed of $rounds rounds"
done
holds "the handler always ran"
