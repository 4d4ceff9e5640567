# Class: lost-job
# Promise: `all-as-it-was`: an old input never comes back in place of one that a script has staged, and `resume` goes on.
# Shows: The script is `touch result; tessellate run -- tool`. The tool moves the last result to a backup, and the launcher is killed before any checkpoint.
#   Nothing tells the empty file from an input that was staged empty, so the same command is refused. `resume` gives the native files.
. "$here/turns.sh"
echo old >result
begin "mv result result.1" "meet a" "write result new"
at a; kill_launcher
touch result
pass a; run; is_refused "staged empty"
resume; succeeds
[ "$(cat result result.1 | xargs)" = "new old" ] || bug "resume left $(grep -r . . | xargs)"
holds "it was refused, and resume began afresh"
