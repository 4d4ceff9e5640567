# Class: wrong-answer
# Needs: plain use
# Promise: `adopt`, `as-linux`: the program goes on with its native answer. "What the program can tell" in docs/adopting.md lacks its parent
# Happens: after an adoption, getppid() gives the shell in which the operator typed `adopt`, though the real parent still waits for the process.
#   So kill(getppid(), SIGUSR1) strikes the operator's shell and never reaches the parent, and a watchdog on getppid() takes its parent for dead.
# Cause: tasks/src/host.rs:73, parent_of, gives the launcher's parent. AdoptedProcess has the group and session, but no parent. Only read.
# Fix: while the proxy lives, give its parent. Look at /proc/self/stat and status too.
# Control: there is no adoption.
# Repeats: 4 of 4 runs; the control 0 of 4
build child
trap 'touch "$dir/operator-got-it"' USR1
bash -c 'trap "touch $0/parent-got-it" USR1; "$0/child" "$0/go" >out 2>"$0/said" & echo $! >"$0/pid"; until wait; do :; done' "$dir" & script=$!
within 20 grep -q ready "$dir/said" && within 5 test -s "$dir/pid" || unsure "it did not start"
if [ -z "${CONTROL:-}" ]; then
  "$ts" adopt "$(cat "$dir/pid")" -n 2 --job-dir "$dir/job" 2>"$dir/err" &
  within 30 grep -q 'adopted process' "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
fi
touch "$dir/go"
within 40 gone $script || unsure "it did not end"
read -r before after <out || unsure "it wrote nothing"
[ "$before" = "$after" ] && [ -e "$dir/parent-got-it" ] && holds "it kept its parent"
bug "getppid went from $before to $after (the operator's shell is $$), and of the signal: $(cd "$dir"; echo *-got-it)"
