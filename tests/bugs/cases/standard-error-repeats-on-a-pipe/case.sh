# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: The program writes a count to standard error, which is a pipe. A worker is killed, and the reader gets that line twice.
# Control: No worker is killed.
. "$here/turns.sh"
mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/err" & reader=$!
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" 'meet one' 'meet reads=100' 2>"$dir/pipe" & job=$!
save_at one; pass one; at reads=100
[ -n "${CONTROL:-}" ] || kill_worker
pass reads=100; finish; ends 30 $reader || unsure "the pipe did not end"
! has_said reads=100 2 || bug "status 0, and the reader has the count twice"
holds "the reader has the count once"
