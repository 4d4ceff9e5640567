# Class: wrong answer
# Promise: docs/launching.md: a job that is stopped does not end as COMPLETED
# Shows: in a real Slurm, a batch script has `tessellate run -- tool | gzip >out.gz` without `pipefail`. The time limit's warning stops the job, and Slurm
#   says COMPLETED, with a valid gzip of half the output. So it does if the script has a trap, if the launcher is killed, and if the command is refused.
# Control: a pipeline that finishes, one whose reader leaves, and a script that says it checks the status are left alone (part of this case).
# Limit: 200
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/../grace-time-fails-job-instead-of-requeueing/slurm.sh"
start_slurm 2
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
submit() {
  printf '#!/bin/bash\n#SBATCH --nodes=2 --ntasks-per-node=1 --output=%s\n%s\n' "$dir/slurm-%j.out" "$1" >"$dir/script"
  id=$(sbatch --parsable "$dir/script") || unsure "no job"
}
runs() { within 30 test -d ../waiting && within 30 checkpoint || unsure "the job did not run"; }
await_end() {
  within 60 has_left $id || unsure "the job did not end"
  cat "$dir/slurm-$id.out"
  ending=$(scontrol show job $id | grep -o 'JobState=[A-Z]*\| ExitCode=[0-9]*' | xargs)
}
must_fail() { await_end; [[ $ending != *COMPLETED* && ! -e finished ]] || bug "$1: $ending, with $(zcat out.gz | wc -l) of 60 lines"; }
run="$ts run --job-dir $dir/job"

submit "$run -- perl tool | { sleep 5; cat >passed; touch saw-the-end; } | gzip >out.gz; touch finished"
runs; scancel --signal=USR1 $id; must_fail "stopped"
cmp passed <(seq 30) || bug "the reader was not given time to pass on what it had"
[ ! -e saw-the-end ] || bug "the reader took the stop for the end of the output"
submit "$run -- perl tool | gzip >out.gz; touch finished"
runs; scancel --signal=USR1 $id; must_fail "stopped again"
submit "trap : TERM; $run -- perl tool | cat | gzip >out.gz"
runs; scancel --signal=USR1 $id; must_fail "stopped, with a trap"
submit "$run -- perl tool | gzip >out.gz; touch finished"
runs; kill -9 "$(status 's["launcher_pid"]')"; must_fail "killed"
submit "$run -- perl -w tool | gzip >out.gz; touch finished"
must_fail "refused"
submit "set -o pipefail; $run --script-checks-status -- perl tool | gzip >out.gz || exit 7"
runs; scancel --signal=USR1 $id; await_end
[[ $ending = *FAILED*=7 ]] || bug "a script that checks the status was not left to: $ending"

touch ../go
submit "$run -- perl tool | gzip >out.gz; $run -- seq 100000 | head -1; touch finished"
await_end
[[ $ending = *COMPLETED* && -e finished ]] && zcat out.gz | cmp - <(seq 60) || bug "the same command gave $ending, with $(zcat out.gz | wc -l) of 60 lines"
holds "COMPLETED only with the whole output"
