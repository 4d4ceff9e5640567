# Class: broken-promise
# Needs: an ordinary fault
# Promise: `finishes`, `keeps-saving`; docs/capacity.md: a job has three quarters of the threads that `ulimit -u` allows.
# Happens: Under `ulimit -u 1024`, on two local nodes with a checkpoint each second, 550 threads wait in writes to pipes. One worker is killed. After the recovery the user has exactly
#   1,024 threads for over 8 s, a healthy node is given up as silent, and the job goes on without it and with no more checkpoints. Its answer is right.
# Cause: The pool of calls fills the limit: `ps` shows about 300 of its threads beside 550 to 650 hosts. It goes by its estimate (`most_threads` in crates/origin/src/pool.rs), which leaves out
#   the lines, the errands and a second worker's hosts, and does not shrink when others cannot start a thread. That a node's silence comes of such a wait is inferred, and the control fits.
# Fix: Count the lines among the pool's threads, and shrink it whenever the user has few threads left.
# Control: The limit is 2,048.
# Repeats: 3 of 4 runs, and the other had not ended after 85 s; the control holds in 3 of 3
needs_root; needs setpriv prlimit; build writers
[ "$(ulimit -Hn)" -ge 4096 ] || unsure "needs a limit of 4,096 descriptors"
user=$((3200000 + RANDOM)) limit=1024; [ -z "${CONTROL:-}" ] || limit=2048
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; mkdir -p "$dir/home/work"; chown -R $user "$dir/home"; cd "$dir/home/work" || unsure "no home"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups prlimit "--nproc=$limit" --nofile=4096 env HOME="$dir/home" XDG_STATE_HOME="$dir/home" TMPDIR="$dir/home" "$dir/tessellate")
"${as_user[@]}" run --nodes 2 --memory-per-node 600M --job-dir ../job --checkpoint-every 1s -- "$dir/writers" 550 > >(cat >"$dir/out") 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx started "$dir/err" || unsure "it did not start: $(cat "$dir/err")"
kill -9 "$("${as_user[@]}" status ../job --json | python3 -c "import json, sys; print(json.load(sys.stdin)['nodes'][0]['pids'][-1])")" || unsure "no worker"
within 85 eval 'grep -q "silent for" "$dir/err" || [ -s "$dir/out" ]' || bug "no end in 85 s, for 6 under a higher limit: $(tail -n 1 "$dir/err")"
grep -q 'silent for' "$dir/err" && bug "$(grep 'silent for' "$dir/err")"
ends 20 $job || unsure "the job has not ended: $(cat "$dir/err")"
[ $status = 0 ] && within 5 grep -qx 550 "$dir/out" || unsure "status $status: $(cat "$dir/out" "$dir/err")"
holds "no healthy node was lost"
