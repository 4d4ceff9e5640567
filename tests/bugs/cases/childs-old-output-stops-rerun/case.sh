# Class: lost job
# Promise: docs/promises.md: "The same command then goes on from the last committed checkpoint"
# Shows: A child writes over a result that an earlier job has left, and that the job's command names, or points an old link elsewhere. After a stop, the same
#   command is refused, since that "input" has changed.
# Control: it is still refused if the child's input has been corrected (last, below).
# Limit: 120
. "$lib/twice/lib.sh"
arguments=(reads result)
for child in 'cat reads >result' 'sort -o result reads' 'cp reads result' 'ln -sf reads latest'; do
  echo data >reads; echo 'an older result' >result; ln -sf result latest; sleep .1
  begin "run $child"; stop; again
  [ "$outcome" = 0: ] || bug "after \`$child\`, the same command gave $outcome"
done
begin 'run cat reads >result'; stop; echo corrected >reads; again
[ "$outcome" = 125: ] || bug "with another input, the same command gave $outcome"
holds "the same command went on"
