# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a program looks for 'days/*.log', and is stopped before it has opened any. One is added, and the same command gives the answer for the old set.
# Limit: 60
. "$lib/twice/lib.sh"
arguments=('days/*.log')
mkdir days; touch days/day{1,2,3}.log
begin 'count days/*.log'; stop; touch days/day4.log; again
[ "$outcome" = 0:3 ] && bug "status 0 and the old answer"
holds "the old answer was not given"
