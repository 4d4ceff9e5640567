# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `output-pipe`: `resume` gives exactly the bytes that the old reader did not get, or halts.
# Happens: The second launcher's note of released output is deleted. The third believes the first's, and repeats lines with status 0.
# Cause: crates/streams/src/progress.rs kept the notes that a later one had replaced.
# Control: The note stays.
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
[ -n "${CONTROL:-}" ] || rm "${notes[-1]}"
touch "$dir/gate"
timeout 40 "$ts" resume "$dir/job" | cat >>"$dir/got"; status=${PIPESTATUS[0]}
seq "$(wc -l <"$dir/got")" | cmp - "$dir/got" || bug "status $status, and $(sort "$dir/got" | uniq -d | wc -l) lines came twice"
[ "$status" = 0 ] || [ "$status" = 125 ] || unsure "resume gave $status"
holds "status $status, and no line came twice"
