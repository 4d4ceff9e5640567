# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `together`: with no checkpoint the program starts again, and what the killed run wrote is undone.
# Happens: REGRESSION of a5fbbc9a. The script keeps the last 3 lines of its log, which are all of one width, and gives `tessellate run -- tool >>log`. The
#   launcher is killed before any checkpoint. The same script gives status 0, and the killed run's line stays, so it is there once too often.
#   The build before undid it. With lines of other widths the command is now refused.
# Cause: restore/begun.rs:71 takes any file of the old length for a new front, without asking whether it has the job's lines. Only read.
# Fix: Refuse or go back if the job had appended and the new front may have those lines.
# Control: The log is not trimmed.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
sed 's/FILE \*held = 0;/& setlinebuf(stdout);/' "$here/turns.c" | cc -w -xc - -o "$dir/turns" || unsure "cannot build"
script() {
  : >"$dir/err"
  [ -n "${CONTROL:-}" ] || { tail -n 3 log >end; cat end >log; }
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" "add 7" print "meet a" print >>log 2>"$dir/err" & job=$!
}
seq 3 >log
script; at a; within 10 grep -qx 7 log || unsure "no output"; kill_launcher; pass a
script; ends 40 $job || unsure "it did not end"
[ $status != 125 ] || holds "it halted: $(tail -n 1 "$dir/err")"
[[ "$status $(xargs <log)" = "0 "*"3 7 7" ]] || bug "status $status, $(xargs <log)"
holds "it began afresh"
