# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program reads a file, and a child only reads it too, by a command that looks like a write. It is corrected before the next checkpoint,
#   and after a stop the same command gives the old answer.
# Limit: 90
. "$lib/twice/lib.sh"
wrong=
for command_line in "grep -c '>' in >/dev/null" 'grep -e x -o in' 'touch -r in stamp'; do
  echo old >in
  begin 'read in' "run $command_line"; echo corrected >in; stop; again
  [ "$outcome" = 0:old ] && wrong+=" \`$command_line\`"
done
[ "$wrong" ] && bug "status 0 and the old answer, with$wrong"
holds "the old answer was not given"
