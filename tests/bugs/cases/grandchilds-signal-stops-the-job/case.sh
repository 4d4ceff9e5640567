# Class: lost job
# Promise: docs/launching.md: a signal that the program's own child sends to it is the program's, and stops nothing
# Shows: a command's own child sends the program a signal that stops jobs, as SIGUSR1 does under Slurm. Now and then the job stopped.
#   And a command's SIGILL, SIGTRAP, SIGFPE or SIGSYS killed the launcher, and its SIGPIPE was lost.
# Seen: at 455349fc.
# Limit: 90
needs taskset; build job
core=$(taskset -cp $$ | grep -o '[0-9]*$')
said=$(timeout 60 taskset -c "$core" "$ts" run -n 2 --job-dir "$dir/job.d" --stop-on USR1 -- "$dir/job" $(yes USR1 | head -100)); status=$?
[ "$status $said" = "0 100" ] || bug "status $status: $said"
said=$(timeout 20 "$ts" run -n 2 --job-dir "$dir/rare" -- "$dir/job" ILL TRAP FPE PIPE SYS); status=$?
[ "$status $said" = "0 5" ] || bug "rare signals: status $status: $said"
holds "the program got each"
