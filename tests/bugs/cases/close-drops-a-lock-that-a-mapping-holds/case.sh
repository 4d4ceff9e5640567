# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`: the program works as it does natively
# Happens: a program takes `flock` on a file, maps it and closes the descriptor. On Linux the mapping keeps the lock, and so keeps writers out.
#   In a job, another process gets the lock at once.
# Cause: the lock seems to go with the last descriptor, as origin/src/files/mapped has a description of its own. Not traced.
# Fix: let a mapping keep a locked description. adopt/src/layout.rs opens mapped files anew too, and an adoption drops such a lock.
# Control: the descriptor stays open.
# Repeats: 3 of 3 runs; the control 0 of 3
needs flock; build program; echo abc >data
is_locked() {
  rm -f "$dir/go" "$dir/err"
  "$@" "$dir/program" "$dir/go" ${CONTROL:+keep} >/dev/null 2>"$dir/err" & local job=$!
  within 30 grep -q ready "$dir/err" || unsure "it did not start"
  flock -n data true; local taken=$?
  touch "$dir/go"; ends 30 $job || unsure "it did not end"
  [ $taken = 1 ]
}
is_locked || unsure "Linux drops it too"
is_locked "$ts" run -n 2 -- && holds "the lock is held"
bug "another process got the lock while the program had the file mapped"
