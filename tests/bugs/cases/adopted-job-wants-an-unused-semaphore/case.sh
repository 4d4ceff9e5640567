# Class: wrong answer
# Promise: the brief, promise 3
# Shows: adopt-drops-system-v-semaphores, where nothing outside the program shows that the set is its own. The calls must not fail in silence.
# Limit: 60
build job
"$dir/job" "$dir/go" >out 2>"$dir/err" & pid=$!
within 10 grep -q ready "$dir/err" || unsure "it did not start"
trap 'ipcrm -s $(sed -n "s/^ready //p" "$dir/err") 2>/dev/null' EXIT
"$ts" adopt $pid -n 2 --job-dir "$dir/job.d" 2>"$dir/said" &
within 20 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch "$dir/go"; ends 20 $pid || bug "it hangs"
cat "$dir/said"
[ $status = 125 ] && [ ! -s out ] && grep -q semaphore "$dir/said" && holds "it halted"
[ "$status $(cat out)" = "0 result 42" ] && holds "the result is right"
bug "status $status and '$(cat out)', not 'result 42'"
