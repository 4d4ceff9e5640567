# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: With `--rerun-children`, a command writes a count to standard error, which is a pipe. A worker is killed, and the reader gets that line twice.
#   The lines must also keep their order, and the last command's must all arrive, though they are more than a pipe holds.
# Control: No worker is killed.
. "$here/turns.sh"
# A checkpoint would follow the command's end.
wait='until [ -e ../signs/two ]; do sleep .05; done'
mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/err" & reader=$!
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --rerun-children -- "$dir/turns" \
  'sh echo first >&2' 'meet one' "sh echo reads=100 >&2; $wait" 'meet two' 'sh seq 100000 >&2' 'meet three' 'sh seq 100000 >&2' 2>"$dir/pipe" & job=$!
save_at one; pass one; at reads=100
[ -n "${CONTROL:-}" ] || kill_worker
pass two three
ends 40 $job && [ $status = 0 ] && ends 30 $reader || unsure "the job did not end with 0: $(tail -n 1 "$dir/err")"
! has_said reads=100 2 || bug "status 0, and the reader has the count twice"
cmp <(grep -v ^tessellate "$dir/err") <(printf '%s\n' first one reads=100 two $(seq 100000) three $(seq 100000)) || bug "status 0, and the lines are not the native ones"
holds "the reader has the native lines"
