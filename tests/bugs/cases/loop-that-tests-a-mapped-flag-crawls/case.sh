# Class: hang
# Promise: the job finishes
# Shows: a loop tests a flag in a small mapped file 200 million times. Each test goes to the launcher, so it takes an hour, where 13fc655 took a second.
#   The program then waits for the flag without making any call, in that file and in a large one, and must see another process set it, or halt.
# Control: the native run, which is checked first.
# Limit: 120
build job
attempt() {
  rm -f ready small large
  truncate -s 4K small && truncate -s 1M large
  "$@" "$dir/job" 2>"$dir/err" &
  local job=$!
  within 40 test -e ready && printf 1 1<>small && within 20 eval "[ ! -e ready ] || gone $job" && printf 1 1<>large && ends 20 $job && return
  kill $job
  return 1
}

attempt env && [ $status = 0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 -- || bug "it did not end"
[ $status = 0 ] && holds "the loop ended, and both flags were seen"
[ $status = 125 ] && grep -q "another process has changed" "$dir/err" && holds "the loop ended, and the change halted the job"
bug "status $status"
