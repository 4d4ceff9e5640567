# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside.
# Happens: Another process keeps appending to the file that the job was given with `>`, and is not seen to have it open. A worker is killed. Some of its lines are in no file.
# Cause: Nothing kept others out between the copy of the file's end and the cut.
# Control: The kill.
# Found by: a model that read the code
needs_root; needs perl unshare
. "$here/turns.sh"
# As the job cannot see another user's processes.
unshare --pid --fork --mount-proc --kill-child "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e '$| = 1;
  for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }' >out 2>"$dir/err" & job=$!
worker() { pgrep --newest --ns "$(pgrep -P $job)" --nslist pid -f worker; }
. "$here/appender.sh"
