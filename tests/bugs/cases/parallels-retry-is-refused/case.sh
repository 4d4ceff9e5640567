# Class: broken-promise
# Needs: plain use
# Promise: `workflow`: an engine's retry of the same command in the same directory goes on.
# Happens: A run under GNU `parallel --joblog log --resume-failed` stops. Every retry is refused: "has another $PARALLEL_PID, $PARALLEL_TMP".
# Cause: crates/launcher/src/parameters/exceptions.txt lacks them. The control confirms it.
# Fix: Add both. PARALLEL_HOME and XDG_CONFIG_DIRS also differ after a user's very first use. PARALLEL_SEQ must count.
# Control: The command hides the two.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs parallel; here=$lib/common build printed-halves
export HOME=$dir/home; mkdir -p "$HOME/.parallel"
# Its very first use gives other variables still.
parallel true ::: 1
command=(parallel --joblog log --resume-failed ${CONTROL:+env -u PARALLEL_PID -u PARALLEL_TMP} "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/printed-halves" "$dir/go" {} "2>>$dir/err" ::: 30)
"${command[@]}" >out & first=$!
within 30 grep -q half "$dir/err" || unsure "the job did not start"
kill -TERM "$(pgrep -o -s 0 -f "^$ts run")"; ends 30 $first && grep -q 'stopped at checkpoint' "$dir/err" || unsure "it did not stop"
touch "$dir/go"; "${command[@]}" >out; status=$?; cat "$dir/err"
[ "$status $(wc -l <out)" = "0 60" ] || bug "the retry gave $status and $(wc -l <out) lines: $(grep -o 'has another[^:]*' "$dir/err")"
holds "it went on"
