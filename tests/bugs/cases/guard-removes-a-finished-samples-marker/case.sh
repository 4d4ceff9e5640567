# Class: wrong-answer
# Needs: plain use
# Promise: `only-time` and `stop`; docs/launching.md: a script that looks at the status of each run goes on.
# Happens: A loop does `run $s >$s.out && cat $s.out >>all && touch $s.done` for each sample that is not done. The run of a is stopped, and that of b
#   finishes. At the script's end the guard removes b.done. So the next submission does b again: status 0, with b's rows twice. A regression.
# Cause: crates/hosts/src/guard/steps.rs:79 (remove_empty) removes every empty file that was made after the unfinished run, also the marker, the
#   empty result or the lock file of a step that has nothing to do with it. Only read; the control fits.
# Fix: Delete nothing on a guess. At least note no more files once a later run has begun.
# Control: The marker is not empty.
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
echo a1 >a.in; echo b1 >b.in
mark='touch'; [ -z "${CONTROL:-}" ] || mark='echo >'
cat >"$dir/script" <<END
for s in a b; do
  [ -e \$s.done ] && continue
  $ts run --nodes 2 --job-dir $dir/job-\$s -- perl tool \$s \$s.in >\$s.out && cat \$s.out >>all && $mark \$s.done
done
END
submit() { env --default-signal PBS_JOBID=7.head setsid bash "$dir/script" & script=$!; }
submit
within 30 test -d ../waiting || unsure "the job did not begin"
ln -s job-a "$dir/job"
kill -USR1 "$(status 's["launcher_pid"]')"
ends 40 $script || unsure "the job did not stop"
touch ../go
submit
ends 40 $script || unsure "the script did not end"
[ "$status" = 0 ] || unsure "status $status"
[ "$(sort all | xargs)" = "a1 b1" ] || bug "status 0, with the rows $(xargs <all)"
holds "each sample's row is there once"
