# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`: it goes on from the checkpoint. A banner of the same length stays.
# Happens: REGRESSION of a5fbbc9a. The script is `date >log; tessellate run -- tool`. The tool's first line in the log comes after its checkpoint, and the
#   launcher is killed. The same script, with a banner of the same length, is refused: "has been rewritten". The build before finished, with the old banner.
# Cause: restore/begun.rs:75 refuses every late log, even if it has just its old length and so none of the job's lines. Only read.
# Fix: Keep a front of the old length, as line 71 does where there is no checkpoint.
# Control: The banner is the same.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
echo Monday >log
begin "meet 0" "append log one" "meet a" "append log two"
save_at 0; pass 0; at a; kill_launcher
banner=Friday; [ -z "${CONTROL:-}" ] || banner=Monday
echo $banner >log
pass a; run; ends 40 $job || unsure "it did not end"
[ $status != 125 ] || bug "refused: $(tail -n 1 "$dir/err")"
[[ "$status $(xargs <log)" = "0 "*"day one two" ]] || bug "status $status, $(xargs <log)"
holds "it went on"
