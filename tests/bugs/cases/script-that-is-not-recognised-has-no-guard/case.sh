# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: no later line uses half an output, however the script is written.
# Happens: Slurm's batch script is recognised only by its /proc/PID/environ. A Perl script that sets `$0` has wiped that (as setproctitle does), and one that has
#   `export ENVIRONMENT=production; exec ...` has another value there. The run gets no guard and no word of it. After a stop the script goes on, and the job is COMPLETED.
#   So it is too if the run is in a namespace of processes (`unshare --pid --fork --mount-proc`), where the script cannot be seen.
# Cause: crates/hosts/src/guard/line.rs, is_slurms_script and job_of. Only read.
# Fix: Take the run's own SLURM_TASK_PID, or the ancestor whose parent is the slurmstepd of a batch step. If the run's own variables say that it is in a batch job
#   and no script is found, refuse without --script-checks-status, or cancel the job.
# Control: the scripts set neither `$0` nor ENVIRONMENT.
# Limit: 400
# Repeats: 3 of 3 runs; the control 0 of 1
. "$lib/common/allocation.sh"; needs perl; build slow
title='$0 = "pipeline: sample 1";' variable='export ENVIRONMENT=production;' wrong=
[ -z "${CONTROL:-}" ] || title='' variable=''
run="$ts run -- $dir/slow 100 >out"
printf '#!/usr/bin/perl\n%s\nsystem("%s");\nsystem("wc -l <out >count");\n' "$title" "$run" >"$dir/perl"
printf '%s\nwc -l <out >count\n' "$run" >"$dir/steps"; printf '#!/bin/bash\n%s exec bash %s\n' "$variable" "$dir/steps" >"$dir/exec"
printf '#!/bin/bash\nunshare --pid --fork --mount-proc %s\nwc -l <out >count\n' "$run" >"$dir/namespace"
printf '#!/bin/bash\nsrun --nodes=1 --ntasks=1 --overlap %s run --hostfile missing -- true >out\nwc -l <out >count\n' "$ts" >"$dir/srun"
id=$(sbatch --parsable --nodes=2 --output=said "$dir/srun") && within 90 has_left "$id" && grep -q missing said || unsure "it was not refused"
[ ! -e count ] || wrong+=" srun"
for name in perl exec namespace; do
  mkdir "$dir/in-$name"; cd "$dir/in-$name" || exit
  id=$(sbatch --parsable --nodes=2 --output=said "$dir/$name") && within 40 grep -q 'at 10' said || unsure "the job did not start"
  scancel --signal=USR1 "$id"; within 90 has_left "$id" || unsure "the job did not end"
  [ ! -e count ] || wrong+=" $name ($(cat count) of 100 lines)"
done
[ -z "$wrong" ] || bug "went on with half an output:$wrong"
holds "each was ended"
