# Class: lost-data
# Needs: an ordinary fault
# Promise: `changed-input`: no job goes on with other input. `no-data-loss`.
# Happens: a way round the fix, and no regression. A program reads "batch", and removes it after the checkpoint. The launcher is killed. A new "batch" arrives, and the command is
#   given for it. It should be refused, as it is if the removal came before the checkpoint. It gives the old batch's answer with 0, and the new batch is deleted with no copy or warning.
#   It is rerun-puts-a-used-up-input-over-the-new-one, but with a checkpoint.
# Cause: the restore counts the name as the job's, puts the old input back over the new, and only then compares. `check_used_up` knows only of inputs used up before the cut. Read.
# Fix: before any file goes back, hold each input that the log shows removed or renamed to its first bytes. An input that was rewritten after the cut is passed over too.
# Control: the checkpoint comes after the removal.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
needs perl
cat >"$dir/tool" <<'END'
sub gate { print STDERR "$_[0]\n"; select undef, undef, undef, 0.02 until -e "../$_[0]" }
open F, "<", "batch" or die; $line = <F>; close F;
gate "one"; unlink "batch" or die; gate "two"; print $line;
END
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl "$dir/tool")
echo monday >./batch
"${command[@]}" >out 2>"$dir/err" & job=$!
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../one; within 30 grep -qx two "$dir/err" || unsure "the job did not go on"
[ -z "${CONTROL:-}" ] || checkpoint
kill -9 $job; wait $job; touch ../two
echo tuesday >./batch
timeout 60 "${command[@]}" >out; status=$?
grep -rqx -D skip tuesday "$dir" || bug "status $status, the answer is '$(cat out)', and no file has the new batch"
[ $status != 0 ] || [ "$(cat out)" = tuesday ] || bug "status 0, and the answer is '$(cat out)'"
holds "status $status, and the new batch is kept"
