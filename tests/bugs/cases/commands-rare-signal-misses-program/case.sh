# Class: wrong answer
# Promise: as on Linux, where a command can send its parent any signal
# Shows: a command sent the program SIGXFSZ, which it handles, and the launcher died of it. SIGTSTP, SIGTTIN and SIGTTOU stopped the launcher instead.
#   SIGSEGV, SIGBUS, SIGCHLD and SIGRTMAX were lost, with status 0.
# Control: the native run. And Ctrl-Z, which no process sends, must still stop the launcher, each time.
# Limit: 90
build job
[ "$("$dir/job")" = "all came" ] || unsure "it fails natively"
for ignored in "" "XFSZ TSTP TTIN TTOU SEGV BUS"; do
  said=$([ -z "$ignored" ] || trap '' $ignored; timeout -s KILL 20 "$ts" run -n 2 -- "$dir/job"); status=$?
  [ "$status $said" = "0 all came" ] || bug "status $status, when started ignoring '$ignored': $said"
done
timeout -s KILL 30 python3 "$here/terminal.py" "$ts" run -n 1 -- sh -c 'echo up; read line' || bug "Ctrl-Z did not stop the launcher"
holds "the program got each, from its sender and before that had ended"
