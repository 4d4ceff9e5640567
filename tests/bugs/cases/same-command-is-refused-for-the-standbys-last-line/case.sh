# Class: broken-promise
# Needs: an ordinary fault
# Limit: 240
# Promise: `standby-gives-back`, the same command takes the job back; `output-file`, it ends up whole after the same command, by `>` or `>>`.
# Happens: `tessellate run ... >out` prints as it goes, with default options. Its machine is lost, and a node takes over. The user gives the same command.
#   The node gives the job up, and the command is then refused: "what stands in out in front of the job's output is not what stood there at first".
#   So nobody runs the job, and `out` has only NUL bytes and one line. Nobody has added a banner. `resume` goes on.
# Cause: The shell empties the file, and the node's launcher writes one more piece at its old offset. crates/origin/src/files/abroad.rs:149 `Heads::around`
#   lets a write beyond the head pass with no look. crates/rollback/src/restore/begun.rs:87 `refuse_other_fronts` takes the hole and that piece for a
#   script's new front. Read, and confirmed by the file's bytes and by the control.
# Fix: Let `has_only_front` accept a hole with only the job's later bytes behind it. A look before each write would leave a race.
#   `standby-saves-the-output-that-the-shell-emptied` accepts any status but 0, and so does not notice.
# Control: The program prints nothing while the job is taken back.
# Repeats: 4 of 4 runs; the control holds in 3 of 3
. "$here/machines.sh"; build numbers; standing 3
mkdir "$dir/signs"; touch "$dir/signs/more"
command=("$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/numbers" "$dir/signs")
on 9 "${command[@]}" >out 2>"$dir/err" & disown
within 30 grep -q tick "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9
within 120 grep -q tick "$job_dir/standby.log" || unsure "no node took over"
boot 9
[ -z "${CONTROL:-}" ] || { rm "$dir/signs/more"; sleep 2; }
on 9 "${command[@]}" >out 2> >(cat >"$dir/again") & job=$!
has_settled() { grep -q tick "$dir/again" || gone $job; }
within 100 has_settled; touch "$dir/signs/end"
ends 30 $job || unsure "the job did not end"
grep -hv tick "$job_dir/standby.log" "$dir/again"; od -c out | head -5
! grep -q "in front of the job's output" "$dir/again" || bug "the same command took the job from the node, and was then refused for what that had written"
[ $status = 0 ] || unsure "status $status: $(tail -n 1 "$dir/again")"
{ seq "$(tail -n 2 out | head -n 1)"; echo end; } | cmp - out || bug "status 0, and the output is not whole"
holds "the same command went on, and the output is whole"
