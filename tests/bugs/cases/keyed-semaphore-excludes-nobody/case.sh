# Class: wrong answer
# Promise: tools/promises/list.md, `as-linux`: "a use that cannot be honoured fails and is named"
# Shows: two runs of one program take a System V semaphore with a key, as their lock. The job got the lock while the other run held it. It only warned, and gave 0.
# Control: the native run, which is checked first. And a job that is alone must get its lock, also after its launcher was killed, and leave no set.
needs unshare ipcs ipcrm
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -ri bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job; mv "$dir/job" "$dir/program"
try() { found=$(timeout 30 "$ts" run -n 2 -- "$dir/program" "$@" 2>"$dir/said"); status=$?; cat "$dir/said"; }
is_refused() { [ "$status $found" = "125 " ] && grep -q 0x00007e55 "$dir/said"; }
hold_natively() {
  "$dir/program" "$dir/never" >"$dir/holder" & holder=$!
  within 10 grep -q locked "$dir/holder" && [ "$("$dir/program")" = busy ] || unsure "it fails natively"
}
let_go() { kill $holder; wait $holder; ipcrm -S 0x7e55; rm "$dir/holder"; }

hold_natively
try; is_refused || bug "status $status, and beside a native run the job was $found"
try -; is_refused || bug "status $status, and the job did not find the native run's set"
let_go

"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out & job=$!
within 20 grep -q locked out && checkpoint || bug "a job that was alone did not get the lock"
try; is_refused || bug "status $status, and beside another job the job was $found"
[ "$("$dir/program")" != locked ] || bug "a native run got the job's lock"
kill -9 "$(worker 1)"
within 30 eval '[ "$(status "s[\"state\"], s[\"recoveries\"]")" = "running 1" ]' || bug "its own key kept the job from recovering"
kill -9 $job; wait $job

# The set that a killed launcher has left is taken over.
try; [ "$status $found" = "0 locked" ] || bug "status $status, after a launcher was killed"
hold_natively; touch "$dir/go"
found=$(timeout 30 "$ts" resume "$dir/job" 2>"$dir/said"); status=$?
is_refused || bug "status $status, and the job went on with a lock that a native run had"
let_go
timeout 30 "$ts" resume "$dir/job" >>out || bug "the job did not go on"
! ipcs -s | grep 0x || bug "a set was left"
holds "no two runs had the lock"
