# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost launcher never costs the right answer.
# Happens: The program writes a count to a pipe on standard error. The launcher is killed, `resume` is given the same pipe, and the reader gets the count twice.
. "$here/turns.sh"
exec 3> >(cat >"$dir/err"); reader=$!
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" 'meet one' 'meet reads=100' 2>&3 3>&- & job=$!
save_at one; pass one; at reads=100
kill_launcher; pass reads=100
"$ts" resume "$dir/job" 2>&3 3>&- & job=$!
exec 3>&-; finish; within 30 gone $reader || unsure "the pipe did not end"
! has_said reads=100 2 || bug "status 0, and the reader has the count twice"
holds "the reader has the count once"
