# Class: lost-job
# Needs: an ordinary fault
# Promise: `stop`, `halt`, `only-time`: a stopped job goes on from its last checkpoint, and only its end or `remove` discards that.
# Happens: A regression; 10ef0cda holds. In `slow | program | reader` there is no dialogue: the writer only pauses, as `sort` does. One of two nodes is lost.
#   After a pause of 15 s the job gives up its committed checkpoint. It is stopped, and the same command is refused for good, with both nodes back.
# Cause: `may_be_deadlocked` in crates/streams/src/replayed.rs takes any slow writer for one that awaits an answer, and `end_deadlock` in
#   crates/origin/src/epoch.rs then makes the job unrepeatable. Confirmed by the warning. launching.md admits it.
# Fix: The same command has a new reader and is given its input again, so it could go on whatever was released. Refuse only `resume` and a rollback.
#   Or release only if one process, or its kin, has the far ends of both pipes.
# Control: The stop comes 3 s into the pause.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 2 of 2
echo '$| = 1; print while <STDIN>' >tool
start_daemons 2
slow() { echo 1; within 100 test -e ../more; echo 2; within 100 test -e ../go; echo 3; }
start() {
  "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1s -- perl tool < <(slow) > >(cat >../out) 2> >(tee -a ../err >&2) &
  job=$!
}
start
within 20 test -s ../out || unsure "no checkpoint"
kill -9 "${daemons[1]}" "$(worker 1)"
within 30 grep -q "going on" ../err || unsure "no recovery"
touch ../more
if [ -n "${CONTROL:-}" ]; then sleep 3; else within 25 grep -q "so that is released" ../err; fi
kill $job; ends 40 $job || unsure "it did not stop"
start_daemon 1; touch ../go; start
ends 30 $job || bug "the same command hangs"
sleep 1
[ "$status $(xargs <../out)" = "0 1 2 3" ] || bug "status $status: $(tail -n 1 ../err)"
holds "the same command finished the job"
