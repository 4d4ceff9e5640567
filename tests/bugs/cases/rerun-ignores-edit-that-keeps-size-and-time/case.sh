# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: Before the first checkpoint, an input that the job has read is edited in place, and given its old time again. After a stop, the same command gives the old answer.
# Control: it holds with CONTROL=1, where a checkpoint comes first.
# Limit: 60
. "$lib/twice/lib.sh"
echo old >reads; touch -d yesterday reads; touch -r reads then
begin 'read reads'
[ -z "${CONTROL:-}" ] || checkpoint
echo new >reads; touch -r then reads; stop; again
[ "$outcome" = 0:old ] && bug "status 0, with the old answer"
echo old >reads; touch -r then reads
begin 'lock guard' 'read reads'; echo new >reads; touch -r then reads; stop; again
[ "$outcome" = 0:old ] && bug "status 0, with the old answer of a program that holds a lock"
holds "the old answer was not given"
