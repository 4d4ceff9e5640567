# Class: wrong answer
# Promise: as on Linux, a signal goes to the process whose pid it is sent to
# Shows: a subshell's command reads the program's pid from a file, and signals it. The program has a handler. The signal killed the subshell instead.
# Seen: at bf8a7ac. Control: the native run (part of this case).
# Limit: 60
script='trap "heard=1" USR1; echo $$ >pid; (sh -c "kill -USR1 \$(cat pid)"; sleep 1; echo lived)
  for i in {1..50}; do [ $heard ] || sleep .1; done; echo heard $heard'
[ "$(bash -c "$script" | xargs)" = "lived heard 1" ] || unsure "the native run failed"
said=$(timeout 40 "$ts" run -n 2 -- bash -c "$script" | xargs)
[ "$said" = "lived heard 1" ] && holds "the program got it"
bug "it said '$said'"
