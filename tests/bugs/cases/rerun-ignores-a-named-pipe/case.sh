# Class: wrong answer
# Promise: docs/launching.md: if the job had read from a pipe, the same command "is refused, since nothing shows that the new pipe carries the same data"
# Shows: The program or its child reads all of a named pipe, as in `zcat a.gz >reads & assembler reads`. After a stop, the same command gives that answer
#   whatever the pipe would carry now.
# Control: `resume` goes on, and so does the same command if the pipe was the job's own (part of this case).
. "$lib/twice/lib.sh"
mkfifo reads
for step in 'read reads' 'run cat reads'; do
  echo old >reads &
  begin "$step"; stop; again
  [ "${outcome%%:*}" = 125 ] || bug "it gave $outcome after \`$step\`"
  "$ts" resume "$dir/job" >out && [ "$(cat out)" = old ] || bug "the refused job did not go on"
done
begin 'run mkfifo own; echo old >own & cat own; wait'; stop; again
[ "$outcome" = 0:old ] || bug "its own pipe gave $outcome"
holds "it was refused"
