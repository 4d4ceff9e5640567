# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: a large input is edited just after the program has read its start, and keeps its size and time. The same command gives the old answer.
#   It must be refused whether the edit comes before, during or after the hashing.
# Control: a `touch` at that moment leaves a checkpoint that `resume` can use with a copy of the file (part of this case).
. "$lib/twice/lib.sh"
printf old >in; truncate -s 2G in; touch -d yesterday in dated; touch -r dated in
begin 'read in'; printf new | dd of=in conv=notrunc status=none; touch -r dated in; stop; is_refused /in "${command[@]}"
begin 'read in'; touch in; stop; cp in staged; mv staged in
touch "$dir/gate"; "$ts" resume "$dir/job" >out; outcome=$?:$(cat out)
[ "$outcome" = 0:new ] || bug "resume gave $outcome, with the same bytes"
holds "the old answer was not given"
