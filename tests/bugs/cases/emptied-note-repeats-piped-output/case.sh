# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `output-pipe`: `resume` gives exactly the bytes that the old reader did not get, or halts with the range in doubt. Also `damage`.
# Happens: A job that prints down a pipe is stopped, resumed and stopped again. The second launcher's note of its progress is then cut to nothing, as by
#   fsck or by a restore to a full disk. `resume` should give the rest or halt. It gives all that the second launcher released again, and exits 0.
# Cause: `read_last` (crates/streams/src/progress.rs:109) passes over a note that is empty or missing, and believes the launcher's before it. That is
#   raised only to `spool.first()` (:86), which is 0 when there is an archive, though the checkpoint's `saved.start` shows that more went out. Read.
# Fix: Halt if the note is older than the checkpoint's epoch and lies before `saved.start`. Or remove older notes once the new one is synced.
# Control: CONTROL=1 damages nothing.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build count
mkfifo "$dir/pipe"; : >"$dir/got"
has_lines() { [ "$(wc -l <"$dir/got")" -ge "$1" ]; }
part() {
  local wanted; wanted=$(($(wc -l <"$dir/got") + 50))
  cat "$dir/pipe" >>"$dir/got" & reader=$!
  "$ts" "$@" >"$dir/pipe" & job=$!
  within 30 has_lines $wanted && checkpoint || unsure "nothing was released"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  wait $reader
}
part run --nodes 2 --job-dir "$dir/job" --checkpoint-every 200ms -- "$dir/count" "$dir/gate"
part resume "$dir/job"
notes=("$dir"/job/undo-*/released-1-*)
[ -s "${notes[-1]}" ] || unsure "there is no note"
[ -n "${CONTROL:-}" ] || : >"${notes[-1]}"
touch "$dir/gate"
timeout 40 "$ts" resume "$dir/job" | cat >>"$dir/got"; status=${PIPESTATUS[0]}
seq "$(wc -l <"$dir/got")" | cmp - "$dir/got" || bug "status $status, and $(sort "$dir/got" | uniq -d | wc -l) lines came twice"
[ "$status" = 0 ] || [ "$status" = 125 ] || unsure "resume gave $status"
holds "status $status, and no line came twice"
