# Class: wrong answer
# Promise: as on Linux, where a signal to a command's parent goes to that parent
# Shows: a subshell's command ends its parent with SIGTERM. The script has a handler for that, and gets the signal in the subshell's place.
# Control: the native run (part of this case).
# Limit: 60
script='trap "echo script" TERM; (sh -c "kill \$PPID; sleep 1"; echo subshell); echo $?'
[ "$(bash -c "$script")" = 143 ] || unsure "the native run failed"
said=$(timeout 40 "$ts" run -n 1 -- bash -c "$script"); status=$?
[ "$status $said" = "0 143" ] && holds "the subshell got it"
bug "status $status:" $said
