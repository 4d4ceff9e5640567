# Class: lost job
# Promise: docs/launching.md: the job's own logs are no difference
# Shows: a job lists the directory in which Slurm keeps its log, and its command has `>out 2>err`, so no launcher is given that log. Each submission has a new one, and is refused for it.
# Control: another job's log there is refused (part of this case).
. "$lib/twice/lib.sh"
mkdir ../bin; export PATH=$dir/bin:$PATH SLURM_JOB_NODELIST=here SLURM_JOB_CPUS_PER_NODE=2
printf '#!/bin/sh\necho "   StdOut=%s/align-$SLURM_JOB_ID.txt"\n' "$PWD" >../bin/scontrol; chmod +x ../bin/scontrol
submit() { export SLURM_JOB_ID=$1; echo "began" >align-$1.txt; }
submit 1; begin 'run ls -l >/dev/null' 'count *.txt'; stop; echo stopped >>align-1.txt
submit 2; "${command[@]}" >out 2>"$dir/err" & job=$!
within 20 checkpoint || bug "the second submission: $(cat "$dir/err")"
stop; submit 3; again
[ "$outcome" = 0:1 ] || bug "the third submission gave $outcome"
begin 'count *.txt'; stop; touch align-5.txt; submit 4; is_refused align-5.txt "${command[@]}"
"$ts" resume --nodes 2 "$dir/job" >out && [ "$(cat out)" = 3 ] || bug "the refused job did not go on"
holds "only another job's log was refused"
