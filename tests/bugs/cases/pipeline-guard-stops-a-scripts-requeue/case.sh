# Class: lost job
# Promise: `script-ends`: with --script-checks-status a script can requeue its job on 143, and without it none succeeds past a stop.
# Shows: in a real Slurm, a script has `set -o pipefail`, and requeues its job or tries again on 143. The job is cancelled before the script can.
#   A wrapper such as Nextflow's is ended before it has seen the status.
# Control: such a script that passes over the status still does not end COMPLETED, and another shell's `pipefail` excuses nothing (part of this case).
# Limit: 200
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/../grace-time-fails-job-instead-of-requeueing/slurm.sh"
start_slurm 2
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
stop() {
  printf '#!/bin/bash\n#SBATCH --nodes=2 --ntasks-per-node=1 --open-mode=append --output=%s\n%s\n' "$dir/slurm-%j.out" "$1" >"$dir/script"
  rm -rf "$dir"/{job,go,waiting} finished; id=$(sbatch --parsable "$dir/script") || unsure "no job"
  within 30 test -d ../waiting && within 30 checkpoint || unsure "the job did not run"
  scancel --signal="${2:-USR1}" "$id"
}
must_end() {
  within 60 has_left "$id" || unsure "the job did not end"
  cat "$dir/slurm-$id.out"
  ending=$(scontrol show job "$id" | grep -o 'JobState=[A-Z]*\| ExitCode=[0-9]*' | xargs)
  [[ $ending =~ $2 ]] || tail -n 20 "$dir/slurm.log"
  [[ $ending =~ $2 ]] || bug "$1: $ending, with $(zcat out.gz | wc -l) of 60 lines"
}
is_whole() { zcat out.gz | cmp - <(seq 60); }
run="$ts run --job-dir $dir/job -- perl tool"

export TESSELLATE_SCRIPT_CHECKS_STATUS=true
stop "set -o pipefail; $run | gzip >out.gz; [ \$? != 143 ] || { touch ../go; scontrol requeue \$SLURM_JOB_ID; }"
# Slurm refuses to start a job again within the second in which it was requeued.
within 40 eval "has_left $id || scontrol update jobid=$id starttime=now+60"
sleep 2; scontrol update jobid="$id" starttime=now
must_end "a script that requeues" COMPLETED; is_whole || bug "the requeue gave half an output"
# Not the warning, after which no run starts.
stop "for _ in 1 2; do $run | gzip >out.gz; [ \${PIPESTATUS[0]} = 0 ] && break; touch ../go; done" TERM
must_end "a script that tries again" COMPLETED; is_whole || bug "the second attempt gave half an output"
echo "(exec $run); touch finished" >task
stop "(set -o pipefail; (bash -ue task | tee out) 3>&1 1>&2 2>&3 | tee err) & wait \$! || exit \$((\$? - 100))"
must_end "an engine's wrapper" 'FAILED.*=43'
unset TESSELLATE_SCRIPT_CHECKS_STATUS
stop "set -o pipefail; trap : TERM; $run | gzip >out.gz; true"
must_end "a script that passes over the status" CANCELLED
echo "$run | gzip >out.gz; touch finished" >task
stop "set -eo pipefail; bash task"
must_end "an inner script" CANCELLED; [ ! -e finished ] || bug "the inner script went on"
holds "each script saw the status, and only a whole output was COMPLETED"
