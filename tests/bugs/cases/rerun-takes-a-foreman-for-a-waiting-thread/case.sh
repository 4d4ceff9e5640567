# Class: wrong-answer
# Needs: plain use
# Promise: no-known-wrong: where a guess could give a wrong answer, the job halts or is refused.
# Happens: before each part, a tool's main thread looks for the file `mask`, and has another thread do the work. It is stopped in the first, the mask
#   is added, and the command is given again. It ends with status 0, and only one part is masked.
# Cause: a thread that had itself read, written and computed nothing since its look was taken to be waiting for the file.
# Control: the mask is not added.
# Found by: the model that was fixing rerun-takes-a-computing-thread-for-a-waiting-one
build foreman
for way in new-thread pool; do
  rm -f mask
  command=("$ts" run --nodes 2 --job-dir "$dir/$way" -- "$dir/foreman" "$way")
  "${command[@]}" >out 2>"$dir/$way.err" & job=$!
  within 30 grep -q working "$dir/$way.err" || unsure "the job did not start"
  kill -TERM $job
  { ends 30 $job && grep 'stopped at' "$dir/$way.err"; } || unsure "the job did not stop"
  want='0 0'; [ -n "${CONTROL:-}" ] || { touch mask; want='1 1'; }
  timeout 60 "${command[@]}" >out; status=$?
  [ "$status${CONTROL:-}" = 125 ] || [ "$status:$(cat out)" = "0:$want" ] || bug "$way: status $status, and the answer is: $(cat out)"
done
holds "no mixed answer"
