# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: what the script has written anew in front of the job's output stays if it has its old length. Otherwise the command is refused.
# Happens: The script is `{ step; tessellate run -- tool; } >report`, and the step writes nothing, as `grep` may. The tool prints. After a stop it is given again, and the step
#   writes a line. That is gone, with status 0 and no copy. So it is after a kill, with or without a checkpoint. Not a regression.
# Cause: restore/given.rs `regard_front` returns at once if the old front's length is 0. Only read.
# Fix: Refuse there too if the new file has more than our messages.
# Control: The step writes the same line both times.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
sed 's/FILE \*held = 0;/& setlinebuf(stdout);/' "$here/turns.c" | cc -w -xc - -o "$dir/turns" || unsure "cannot build"
script() {
  : >"$dir/err"
  { printf %s "$1"; exec "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" "add 7" print "meet a" 2>"$dir/err"; } >report &
  job=$!
}
script "${CONTROL:+hit }"; at a; stop; pass a
if [ -z "${CONTROL:-}" ]; then
  script "hit "; is_refused "report in front"
  [ "$(cat report)" = "hit " ] || bug "the refusal left '$(xargs <report)'"
fi
script "${CONTROL:+hit }"; succeeds
[ "$(xargs <report)" = "${CONTROL:+hit }7" ] || bug "status 0 with '$(xargs <report)'"
holds "the new front stood, and the job went on without it"
