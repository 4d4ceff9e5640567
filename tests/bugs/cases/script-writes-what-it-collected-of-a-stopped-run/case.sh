# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: no step of a batch script uses the output of a run that has not finished.
# Happens: a script looks at some status, but not at that of `lines=$(RUN)`. The run stops, and the script writes half of its lines to a file.
# Cause: the guard watches the run's files, and this output is in the shell's memory.
# Control: the run is not stopped.
# Found by: the model that checked the changed tests, in a row that another case had lost
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl python3
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c ". '$lib/lib.sh'; . '$here/case.sh'"
fi
ip link set lo up || unsure "no loopback"
cat >../tool <<'END'
$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 for 1..300; print "$_\n" for 31..60;
END
cat >../script <<END
#!/bin/bash
true && true
lines=\$($ts run --nodes 2 --job-dir $dir/job -- perl ../tool); echo "\$lines" >out
END
env --default-signal -u TMPDIR PBS_JOBID=7.head setsid bash "$dir/script" & script=$!
within 30 test -d ../waiting || unsure "the job did not run"
[ -n "${CONTROL:-}" ] || kill -USR1 "$(status 's["launcher_pid"]')"
ends 60 $script || bug "the script did not end"
[ ! -s out ] || seq 60 | cmp -s - out || bug "it published $(wc -l <out) of 60 lines"
holds "no half output was published"
