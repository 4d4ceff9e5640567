# Class: lost job
# Promise: docs/promises.md: `Finishes`; docs/children.md: a checkpoint holds what a command has written and the program has yet to read
# Shows: as no-checkpoint-while-child-runs, with 60 MB in records that must each come whole in one read. The job loses a node after one checkpoint,
#   and is stopped and resumed after another. A command that writes for ever must still end when its pipe is closed.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir" >out & job=$!
within 30 test -e at1 || unsure "it did not start"
checkpoint || bug "no checkpoint while the command waited to write"
kill -9 "$(worker 1)" || unsure "no worker"
has_recovered() { [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
within 60 has_recovered || bug "it did not recover"
touch "$dir/go1"; within 60 test -e at2 || bug "it did not go on after the loss of a node"
checkpoint || bug "no second checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go2"; timeout 60 "$ts" resume "$dir/job" >>out; status=$?
[ "$status $(cat out)" = "0 20000 whole, status 0" ] || bug "status $status: $(cat out)"

said=$(timeout 40 "$ts" run -n 2 --memory-per-node 64M --checkpoint-every 200ms -- "$dir/program")
[ "$said" = "ended by 13" ] && holds "each record came once, and whole"
bug "the endless command: '$said'"
