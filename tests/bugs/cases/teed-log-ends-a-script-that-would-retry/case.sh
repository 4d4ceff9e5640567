# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: `until tessellate run ... 2>&1 | tee -a run.log; do tail -n 1 run.log; done`, and the run is stopped. The script gets SIGKILL at its
#   `tail`, so it neither tries again nor requeues. No line says why, in the log or on the script's standard error. A regression: it used to finish.
# Cause: crates/hosts/src/guard/mod.rs:110 makes an output of each file that a reader writes, and family.rs:59 (logs) knows only standard error
#   itself, which is the pipe. The message is lost since mod.rs:132 has closed that. Only read; the control fits.
# Fix: What the readers of standard error write is a log, as the file of `>run.log 2>&1` is. Say why on the script's standard error.
# Control: The pipe and tee: the same log is written by `>>run.log 2>&1`.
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
log='2>&1 | tee -a run.log'; [ -z "${CONTROL:-}" ] || log='>>run.log 2>&1'
echo "set -o pipefail; until $run perl tool out $log; do tail -n 1 run.log; done" >"$dir/script"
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
