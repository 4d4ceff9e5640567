# Class: wrong-answer
# Needs: plain use
# Promise: `output-file`, it ends up whole after the same command, by `>` or `>>`; `no-data-loss`.
# Happens: `tessellate run ... >out` is running, and has a confirmed checkpoint. Its user, who takes it for stopped, gives the same command again. The shell
#   empties `out`, and that command is refused: "another job is running there; wait for it". The job then ends with status 0 and no warning, and all that it
#   had printed before is NUL bytes. Its checkpoint had those bytes, and is discarded. A stop saves the hole too. Natively the second run fills the file again.
# Cause: crates/origin/src/files/abroad.rs:116 `Heads::watch` looks after the outputs only in a launcher that stands in for another. So no other notices that
#   its output has been emptied. Only read. `standby-saves-the-output-that-the-shell-emptied` was the same bug in a standby.
# Fix: Watch the head of a `>` output in every launcher that takes checkpoints, and halt or go back before a commit or the exit.
#   `resume DIR >out`, and a batch script that is submitted twice, should go the same way.
# Control: The second command has `>>out`. The case also makes the two runs natively, and that output must be whole.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
build numbers
"$dir/numbers" "$dir/go" >native 2>"$dir/err1" & first=$!
within 10 grep -q half "$dir/err1" || unsure "the native run did not start"
"$dir/numbers" "$dir/go" >native 2>"$dir/err2" & second=$!
within 10 grep -q half "$dir/err2"; touch "$dir/go"; wait $first $second; rm "$dir/go"
seq 2000 | cmp - native || unsure "the output is wrong natively too"

command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/numbers" "$dir/go")
"${command[@]}" >out 2> >(cat >"$dir/err") & job=$!
within 30 grep -q half "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
if [ -z "${CONTROL:-}" ]; then timeout 30 "${command[@]}" >out; else timeout 30 "${command[@]}" >>out; fi
[ $? = 125 ] || unsure "the second command was not refused"
touch "$dir/go"
ends 40 $job || unsure "the job did not end"
cat "$dir/err"
if [ $status = 125 ]; then
  "$ts" resume "$dir/job" >>out || bug "the job halted, and resume did not finish it"
else
  [ $status = 0 ] || unsure "status $status"
fi
seq 2000 | cmp - out || bug "status 0, and $(tr -cd '\0' <out | wc -c) of the output's $(wc -c <out) bytes are NUL"
holds "the output is whole"
