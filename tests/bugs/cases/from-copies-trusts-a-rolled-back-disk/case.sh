# Class: lost data
# Promise: docs/promises.md, `ConfirmedIsKept`
# Shows: from-copies-goes-back-past-a-confirmed-checkpoint, where node 0 comes back from a snapshot that keeps its inodes. Hard links stand in for that.
# Control: it holds with CONTROL=1, where node 0 keeps its disk.
# Limit: 120
needs python3
build draw
start_daemons 3
mkdir "$dir/steps"
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/draw" "$dir/steps" >/dev/null &
launcher=$!
step() { touch "$dir/steps/$1"; within 20 grep -q "step $1" out && checkpoint || unsure "step $1 was not saved"; }
has_two_nodes() { [ "$(status "s['state'], len(s['nodes'])")" = "running 2" ]; }
halt() { kill -9 "$@"; wait "$@" 2>/dev/null; }

step 1
kill -STOP "${daemons[0]}"; cp -al "$dir/s0" "$dir/backup"; kill -CONT "${daemons[0]}"
halt "${daemons[1]}"
within 30 has_two_nodes || unsure "the job did not go on without node 1"
step 2
confirmed=$(cat out)

halt $launcher "${daemons[2]}" "${daemons[0]}"
rm -rf "$dir/job"
[ -n "${KEEPS_STATE:-}" ] || rm -rf "$XDG_STATE_HOME"/*
[ -z "${HAS_NO_LANDMARK:-}" ] || forget_landmarks
[ -n "${CONTROL:-}" ] || { rm -rf "$dir/s0"; mv "$dir/backup" "$dir/s0"; }
start_daemon 0; start_daemon 1
touch "$dir/steps/3"
"$ts" resume "$dir/new" --from-copies --keep-new-files --hosts "${hosts%,*}" --key "$dir/key" >/dev/null &
ends 60 $! || unsure "the resume was still running after 60 s"
echo "confirmed:"; echo "$confirmed"; echo "now:"; cat out
[ $status = 125 ] && holds "it halted rather than go on"
[ $status = 0 ] || unsure "the resume ended with status $status"
[ "$(head -n 2 out)" = "$confirmed" ] && holds "it went on from the last checkpoint"
bug "status 0, and a line that a confirmed checkpoint held has been undone and written anew"
