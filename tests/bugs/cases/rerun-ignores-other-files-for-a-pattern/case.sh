# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A program looks for the samples that match its argument, and is stopped. One is added, or one that it has not opened is taken out, and the same command
#   gives the answer for the old set.
# Control: a sample that the program itself has removed does not stop it (run first, below).
# Limit: 90
. "$lib/twice/lib.sh"
arguments=('samples/*.fq')
try() {
  rm -rf samples; mkdir samples; touch samples/{a,b,c}.fq
  begin 'count samples/*.fq' 'remove samples/a.fq'; stop; "$@"; again
}
try true
[ "$outcome" = 0:3 ] || bug "with nothing changed, the same command gave $outcome"
for change in 'touch samples/d.fq' 'rm samples/b.fq'; do
  try $change
  [ "$outcome" = 0:3 ] && bug "status 0 and the old answer, after \`$change\`"
done
holds "the old answer was not given"
