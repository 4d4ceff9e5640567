# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: rerun-ignores-other-files-for-a-pattern, with a range in the pattern, and with a directory whose own name looks like a pattern.
# Control: `resume` goes on after the refusal (part of this case).
# Limit: 90
. "$lib/twice/lib.sh"
try() {
  rm -rf "$1"; mkdir "$1"; touch "$1"/s{1,2,3}.fq
  arguments=("$2")
  begin "count $3"; stop; "$4" "$1/$5"; again
  [ "$outcome" = 0:3 ] && bug "status 0 and the old answer for '$2', after \`$4 $5\`"
  [ "${outcome%:*}" = 0 ] || { "$ts" resume "$dir/job" >out && [ "$(cat out)" = 3 ]; } || bug "the refused job did not go on"
}
try samples 'samples/s[0-9].fq' 'samples/s[0-9].fq' rm s2.fq
try 'which?' 'which?' 'which\?/*' touch s4.fq
holds "the old answer was not given"
