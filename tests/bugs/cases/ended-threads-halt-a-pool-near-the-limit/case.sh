# Class: lost-job
# Needs: plain use
# Promise: docs/capacity.md: a job has three quarters of the threads that `ulimit -u` allows, and near the limit waiting calls take turns. Also `halt-causes`.
# Happens: Under `ulimit -u 2048`, 1,500 threads wait in a read of a pipe, and 400 of them then end. With fewer threads than it had, the job halts with 125 and
#   "cannot start a thread". So it does with 1,150 that end one by one, as their writes or their opens of named pipes complete.
# Cause: The pool of calls takes the room of each guest thread that has ended (crates/origin/src/pool.rs:116). But the worker keeps up to 1,280 of their host threads
#   as spares, for ever (crates/worker/src/guest/hosts.rs:18). Confirmed by `ps`: the worker still had 1,151 while the pool grew from 641 to 779.
# Fix: Count the most guests that the epoch has had.
# Control: No thread ends before all have had their tasks.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs_root; needs setpriv prlimit; build shrinks
user=$((3200000 + RANDOM))
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; mkdir "$dir/home"; chown $user "$dir/home"; cd "$dir/home" || unsure "no home"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups env HOME="$PWD" XDG_STATE_HOME="$PWD" TMPDIR="$PWD" prlimit)
said=$(timeout -s KILL 100 "${as_user[@]}" --nproc=2048 "$dir/tessellate" run --nodes 1 --memory-per-node 1G -- "$dir/shrinks" 1500 400 ${CONTROL:+stay} 2>&1); status=$?
[ $status = 125 ] && [[ $said = *"cannot start a thread"* ]] && bug "1,500 threads under a limit of 2,048: $said"
[ "$status $said" = "0 1500" ] || unsure "status $status: $said"
holds "all 1,500 had their tasks"
