# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: docs/launching.md: a scheduler's log that has been emptied gets the program's earlier output again, or the command is refused.
# Happens: A byte of the kept copy changes while the job lies stopped. The new log gets that byte, with status 0. If the byte is in
#   the copy's head, the log gets nothing.
# Cause: crates/streams/src/transcript.rs had no hash of the copy, and took a damaged head for none.
# Control: No byte changes.
needs perl
echo '$| = 1; print "line $_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "line 31\n"' >tool
submit() { PBS_JOBID=7.head "$ts" run --nodes 2 --job-dir "$dir/job" --stdout-is-log --script-checks-status -- perl tool >"$dir/out" & job=$!; }
for place in 4101 30; do
  rm -rf "$dir"/{job,waiting,go}
  submit
  within 30 test -d ../waiting && checkpoint && within 30 grep -q 'line 30' "$dir/out" || unsure "nothing was released"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  copy=$(echo "$dir"/job/undo-*/logged-1); [ -s "$copy" ] || unsure "there is no copy"
  [ -n "${CONTROL:-}" ] || perl -e 'open F, "+<", $ARGV[0]; seek F, $ARGV[1], 0; read F, $_, 1; seek F, -1, 1; print F $_ ^ "\2"' "$copy" $place
  touch ../go; submit; ends 30 $job || unsure "the job did not end"
  [[ $status = 125 && -z ${CONTROL:-} ]] || seq -f 'line %g' 31 | cmp - "$dir/out" || bug "status $status, and the log begins with $(head -n 1 "$dir/out")"
done
holds "no log got a damaged copy"
