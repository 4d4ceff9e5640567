# Class: wrong-answer
# Needs: plain use
# Promise: `only-time` and `stop`; docs/launching.md: a script that looks at the status of each run goes on.
# Happens: For each sample with no result yet, a loop appends its lanes to reads, runs, keeps the result only on success, and does `rm -f reads`.
#   The run of a is stopped. The guard fails the rm with EBUSY, and lets the script go on. So b is run on the reads of a and b, and that result is kept.
#   The next submission skips b, and is refused for a, whose input has changed. A regression: b's result used to be right.
# Cause: crates/hosts/src/guard/watch.rs:101 fails a call that natively cannot fail, so that nobody checks it. Only read; the control fits.
# Fix: Let the name go, and keep a link to the file in the job's directory. Or end the script when it next opens or makes that name.
# Control: Each sample has a file of reads of its own.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3, and so does the earlier build.
# shellcheck shell=bash disable=SC2154,SC2016
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
echo 'open I, $ARGV[1]; @all = <I>; close I;
if ($ARGV[0] eq "a") { mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go" } print @all' >tool
for lane in a1 a2 b1 b2; do echo $lane >$lane.lane; done
reads=reads; [ -z "${CONTROL:-}" ] || reads='reads.$s'
cat >"$dir/script" <<END
for s in a b; do
  [ -e \$s.out ] && continue
  for lane in \$s?.lane; do cat \$lane >>$reads; done
  $ts run --nodes 2 --job-dir $dir/job-\$s -- perl tool \$s $reads >\$s.part && mv \$s.part \$s.out
  rm -f $reads
done
END
submit() { env --default-signal PBS_JOBID=7.head setsid bash "$dir/script" & script=$!; }
submit
within 30 test -d ../waiting || unsure "the job did not begin"
ln -s job-a "$dir/job"
kill -USR1 "$(status 's["launcher_pid"]')"
ends 40 $script || unsure "the job did not stop"
[ -e b.out ] || holds "b has no result yet"
[ "$(xargs <b.out)" != "b1 b2" ] || holds "b's result is of its own reads"
touch ../go
submit
ends 40 $script || unsure "the script did not end"
bug "b's result is $(xargs <b.out), and the next submission has status $status"
