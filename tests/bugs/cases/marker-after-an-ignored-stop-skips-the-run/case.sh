# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A script looks at some status, but not at its run's, and then makes a marker by which it skips that step. The run stops, and the
#   job fails. But the marker is made, so the next submission publishes half of the output, with status 0.
# Cause: crates/hosts/src/guard/steps.rs cannot tell `touch done` from the `|| touch failed` of a script that has seen the status.
# Control: The script looks at no status.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
look='mkdir -p all && echo begun'; [ -z "${CONTROL:-}" ] || look=
echo "$look
if [ ! -e done ]; then $ts run --nodes 2 --job-dir $dir/job -- perl tool >draft; ${mark:-touch done}; fi
cp draft out" >"$dir/script"
submit() { env --default-signal PBS_JOBID=7.head setsid bash "$dir/script" & script=$!; }
submit
within 30 test -d ../waiting && kill -USR1 "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
touch ../go; submit; ends 60 $script || unsure "the script did not end"
[ $status != 0 ] || seq 60 | cmp - out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "status $status, and no half of an output"
