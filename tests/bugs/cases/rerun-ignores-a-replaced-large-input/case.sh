# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: an input of over 256 MiB is replaced by another file of the same size and time, as from an archive or an image with fixed times.
#   The same command gives 0, with an answer that mixes the two.
# Control: it holds with SIZE=1M.
. "$lib/twice/lib.sh"
for name in old new; do printf $name >$name; truncate -s "${SIZE:-257M}" $name; touch -d 2020-01-01 $name; done
mv old in
begin 'read in' "wait $dir/gate" 'read in'; stop; mv new in; again
[ "${outcome%%:*}" = 125 ] || [ "$outcome" = 0:newnew ] || bug "status and answer $outcome"
is_refused "/in has changed" "$ts" resume "$dir/job"
printf old >in; truncate -s "${SIZE:-257M}" in; again
[ "$outcome" = 0:oldold ] || bug "$outcome with the old bytes back"
holds "it went on only with the old bytes"
