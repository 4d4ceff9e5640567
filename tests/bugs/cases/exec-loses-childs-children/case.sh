# Class: broken promise
# Promise: as on Linux, where a new program keeps the children of the process that it replaces
# Shows: a child forks and then starts another program, whose `wait` fails with ECHILD. There is a warning.
# Limit: 60
build job
said=$(timeout 30 "$ts" run -n 2 -- "$dir/job") || unsure "it did not run"
[ "$said" = 7 ] && holds "it kept its child"
bug "it found status '$said', not 7"
