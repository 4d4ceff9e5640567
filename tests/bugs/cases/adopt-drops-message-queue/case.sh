# Class: wrong answer
# Promise: docs/adopting.md: what cannot be carried over is named before anything is copied
# Shows: a program has a message in a System V queue, or a thread that waits for one. It is adopted, and its `msgrcv` then fails with ENOSYS.
# Limit: 90
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare --ipc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job
for way in '' waits; do
  rm -f started go "$dir/said"
  "$dir/job" $way >/dev/null 2>&1 & pid=$!
  within 20 test -e started || unsure "it did not start"
  [ -z "$way" ] || within 20 eval 'grep -q "^70 " /proc/$pid/task/*/syscall' || unsure "it does not wait in msgrcv"
  "$ts" adopt $pid -n 2 --job-dir "$dir/job-$way" 2>"$dir/said" &
  within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
  touch go; ends 30 $pid || unsure "it did not end"
  cat "$dir/said"
  [ $status = 0 ] || bug "the message was lost"
done
holds "the message arrived"
