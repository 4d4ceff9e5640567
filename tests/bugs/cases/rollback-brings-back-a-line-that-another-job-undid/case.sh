# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: Two jobs of an array append to one file. The first adds a, after its checkpoint. The second adds b, takes a checkpoint, and adds c. Each loses a
#   worker, as when they share a node. The first cuts a off. The second puts it back, since its checkpoint has it, and the first adds it again. Both give 0,
#   and a is there twice. The warnings speak only of ends that were set aside.
# Cause: crates/rollback/src/restore/patch.rs (apply) restores all of a file that the job only appends to, others' bytes too, even if it has been cut since.
#   Read; the outcome fits it.
# Fix: If the front of such a file differs from the checkpoint's, and holds others' bytes, halt, or put back only the job's own.
# Control: The kills.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo old >results
begin 'meet one' 'append results a' 'meet two'
save_at one; pass one; at two
"$ts" run --nodes 2 --job-dir "$dir/second" --checkpoint-every 1000h -- "$dir/turns" 'append results b' 'meet three' 'append results c' 'meet four' 2>"$dir/err2" &
second=$!
within 30 grep -qx three "$dir/err2" && "$ts" checkpoint "$dir/second" && pass three && within 30 grep -qx four "$dir/err2" || unsure "the second job did not run"
if [ -z "${CONTROL:-}" ]; then
  rm ../signs/one
  kill_worker
  kill -9 "$("$ts" status "$dir/second" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")"
  within 30 grep -q 'lost node' "$dir/err2" || unsure "no recovery"
fi
pass four
ends 40 $second || unsure "the second job did not end"
cat "$dir/err2"
[ $status != 125 ] || holds "the second job halted"
pass one two; finish
[ "$(grep -cx a results)" = 1 ] && holds "the first job's line is there once"
bug "both jobs gave 0, and results has" "$(xargs <results)"
