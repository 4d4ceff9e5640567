# Class: wrong answer
# Promise: as on Linux, a signal goes to the process whose pid it is sent to
# Shows: a subshell's command reads the program's pid from a file, and kills it. Neither has a handler. The subshell dies, and the program goes on.
# Limit: 60
script='echo $$ >pid; (sh -c "kill -USR1 \$(cat pid)"; sleep 1; :); sleep 2; echo went on'
[ -z "$(bash -c "$script")" ] || unsure "the native run failed"
said=$(timeout 40 "$ts" run -n 2 -- bash -c "$script"); status=$?
[ "$status $said" = "138 " ] && holds "the program got it"
bug "status $status: $said"
