# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: `for i in 1 2 3; do x=$(tessellate run ... 2>err.$i) && break; done`, and the run is stopped. The script gets SIGKILL as it opens err.2
#   for the very retry. So it does with `x=$(/usr/bin/time -o FILE tessellate run ...)`. The new table's "writes any file" admits the end, but no
#   line on the script's standard error says why. If the run's own is a pipe, there is none anywhere. A regression: both scripts used to finish.
# Cause: crates/hosts/src/guard/steps.rs:33 takes each opening to write for a use of the output. The guard speaks only on the run's standard error,
#   and mod.rs:132 closes that if it is a pipe. Only read; the control fits.
# Fix: Judge a write of the collected bytes, or at least let a file be opened that goes to a retry. Say why on the script's standard error.
# Control: The redirection of standard error.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3, and so does the earlier build.
# shellcheck shell=bash disable=SC2154,SC2016,SC2028
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
echo 'if (@ARGV) { open O, ">$ARGV[0]"; select O } $| = 1; warn "working\n"; print "$_\n" for 1..30; mkdir "../waiting";
select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
run="$ts run --nodes 2 --job-dir $dir/job --"
log='2>err.$i'; [ -z "${CONTROL:-}" ] || log=
echo "for i in 1 2 3; do x=\$($run perl tool $log) && break; done; echo \"\$x\" >out" >"$dir/script"
env --default-signal PBS_JOBID=7.head setsid bash "$dir/script" &
script=$!
within 30 test -d ../waiting || unsure "the job did not begin"
first=$(status 's["launcher_pid"]')
kill -USR1 "$first"
is_tried_again() { gone $script || [ "$(status "s['launcher_pid'] != $first and s['state'] == 'running'")" = True ]; }
within 60 is_tried_again || unsure "the job did not stop"
touch ../go
ends 40 $script || unsure "the script did not end"
[ "$status" != 137 ] || bug "the script was killed before it could try again"
[ "$status" = 0 ] || unsure "status $status"
seq 60 | cmp - out || bug "status 0, with another output"
holds "the second attempt finished the job"
