# Class: lost-job
# Needs: an ordinary fault
# Limit: 300
# Promise: docs/capacity.md: a job has three quarters of the threads that `ulimit -u` allows.
# Happens: Under `ulimit -u 2048`, 1,530 threads wait in six kinds of call, through a checkpoint and the loss of a worker. The launcher ran out of
#   threads, and stopped hearing its nodes while it waited for one.
# Control: 120 threads.
needs_root; needs setpriv prlimit; build waits
user=$((3200000 + RANDOM)) threads=1530; [ -z "${CONTROL:-}" ] || threads=120
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; mkdir "$dir/home"; chown $user "$dir/home"; cd "$dir/home" || unsure "no home"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups env HOME="$PWD" XDG_STATE_HOME="$PWD" TMPDIR="$PWD")
"${as_user[@]}" prlimit --nproc=2048 "$dir/tessellate" run --nodes 2 --cores-per-node 1 --placement spread --memory-per-node 1G --job-dir job --checkpoint-every 1h \
  -- "$dir/waits" $threads > >(cat >"$dir/out") 2> >(cat >"$dir/err") & job=$!
within 90 grep -qx made "$dir/err" || bug "the threads were not made: $(cat "$dir/err")"
"${as_user[@]}" "$dir/tessellate" checkpoint job || bug "no checkpoint: $(cat "$dir/err")"
kill -9 "$("${as_user[@]}" "$dir/tessellate" status job --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][1]["pids"][-1])')"
within 60 grep -q 'going on from' "$dir/err" || bug "no recovery: $(cat "$dir/err")"
sleep 2; touch go
ends 120 $job && [ $status = 0 ] && within 10 grep -qx "$threads $threads" "$dir/out" || bug "status ${status:-none}: $(cat "$dir/out" "$dir/err")"
holds "$threads threads had their answers"
