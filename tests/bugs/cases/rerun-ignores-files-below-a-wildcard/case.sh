# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a program is given 'samples/*/reads.fq'. After a stop one such file is taken out, and the same command gives the answer for the old set.
# Limit: 60
. "$lib/twice/lib.sh"
arguments=('samples/*/reads.fq')
mkdir -p samples/{a,b,c}; touch samples/{a,b,c}/reads.fq
begin 'count samples/*/reads.fq'; stop; rm samples/b/reads.fq; again
[ "$outcome" = 0:3 ] && bug "status 0 and the old answer"
holds "the old answer was not given"
