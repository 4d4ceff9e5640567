# Class: lost-job
# Needs: an ordinary fault (another program of the user's reaches `ulimit -u` for 4 s)
# Promise: `finishes`, `halt-causes`: a job survives any one failure, and halts only for the listed causes.
# Happens: a job that now and then adds a thread runs on standing nodes. There, another program of the same user uses up `ulimit -u` for 4 s. The job halts,
#   with "cannot start a thread". Natively the program would try again.
# Cause: a worker that could not start a thread gave the job up at once.
# Control: the other program.
# Found by: the model that was fixing brief-shortage-of-processes-halts-the-job, as what that fix left
needs_root; needs setpriv prlimit
here=$here/../brief-shortage-of-processes-halts-the-job build crowd; build grow
user=$((3100000 + RANDOM))
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; "$ts" keygen "$dir/key"
mkdir "$dir/nodes"; cp -p "$dir/key" "$dir/nodes"; chown -R $user "$dir/nodes"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups prlimit --nproc=300)
for node in 0 1; do
  port=$(free_port) hosts=${hosts:+$hosts,}127.0.0.1:$port
  "${as_user[@]}" "$dir/tessellate" node --listen "127.0.0.1:$port" --key "$dir/nodes/key" --store "$dir/nodes/$node" --machine "m$node" &
  within 10 bash -c "exec 3<>/dev/tcp/127.0.0.1/$port" || unsure "node $node did not start"
done
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1s -- "$dir/grow" "$dir/gate" >/dev/null 2>"$dir/err" & job=$!
{ within 30 grep -qx started "$dir/err" && checkpoint; } || unsure "no checkpoint: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || "${as_user[@]}" "$dir/crowd"
sleep 2; touch "$dir/gate"; ends 60 $job || bug "the job did not end"
cat "$dir/err"
[ "$status" = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the job finished"
