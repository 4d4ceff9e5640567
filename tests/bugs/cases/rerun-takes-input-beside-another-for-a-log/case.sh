# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: rerun-takes-new-input-for-a-log, where the program has read some other file in that directory first.
# Limit: 60
. "$lib/twice/lib.sh"
arguments=('days/*.log')
mkdir days; touch days/day{1,2,3}.log days/settings
begin 'read days/settings' 'count days/*.log'; stop; touch days/day4.log; again
[ "$outcome" = 0:3 ] && bug "status 0 and the old answer"
holds "the old answer was not given"
