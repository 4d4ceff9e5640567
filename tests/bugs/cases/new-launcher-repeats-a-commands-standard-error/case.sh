# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost launcher never costs the right answer.
# Happens: With `2>>err` and `--rerun-children`, a command writes a count there. The launcher is killed, and after `resume` the file has the count twice.
. "$here/turns.sh"
# A checkpoint would follow the command's end.
wait='until [ -e ../signs/two ]; do sleep .05; done'
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --rerun-children -- "$dir/turns" 'meet one' "sh echo reads=100 >&2; $wait" 'meet two' 2>>"$dir/err" & job=$!
save_at one; pass one; at reads=100
kill_launcher; pass two
"$ts" resume "$dir/job" --rerun-children 2>>"$dir/err" & job=$!
finish
! has_said reads=100 2 || bug "status 0, and the file has the count twice"
holds "the file has the count once"
