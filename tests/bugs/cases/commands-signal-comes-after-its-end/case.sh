# Class: wrong answer
# Promise: as on Linux, where a signal is pending as soon as `kill` returns
# Shows: a command signals its parent and exits. Now and then the parent's wait for it returns before the handler has run. That parent is the program, and then a forked child.
# Seen: in up to one round of ten, at b3363f6 too. Control: the native run (part of this case).
# Limit: 90
build job
"$dir/job" forked || unsure "the native run failed"
for parent in program forked; do
  timeout 40 "$ts" run -n 1 -- "$dir/job" $parent; status=$?
  [ $status = 3 ] && bug "$parent: a wait returned before the handler had run"
  [ $status = 0 ] || unsure "status $status"
done
holds "each signal came first"
