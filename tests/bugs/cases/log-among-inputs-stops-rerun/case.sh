# Class: lost job
# Promise: docs/launching.md: the same command is refused on any difference that the job saw, and `tessellate resume` goes on
# Shows: the scheduler keeps its logs in the directory that the program lists. Another task's log cannot be told from a new input, so the same command is refused.
#   The job must not be lost by that, and neither its own logs nor a requeue are refused.
# Limit: 60
. "$lib/twice/lib.sh"
arguments=(samples)
mkdir samples; touch samples/{a.fq,1.log}
begin 'count samples/*.fq' 'read samples/a.fq'; stop; touch samples/{slurm-17.out,align_17_2.err}; refused samples/slurm-17.out 1
begin 'count samples/*.log' 'read samples/1.log'; stop; touch samples/2.log; refused samples/2.log 1
begin 'count samples/*.fq' 'run ls -l samples >/dev/null'; stop; again 2>samples/slurm-18.out
[ "$outcome" = 0:1 ] || bug "$outcome with its own log there: $(cat samples/slurm-18.out)"
export SLURM_JOB_ID=19
begin 'count samples/*.fq'; stop; touch samples/slurm-20.out; SLURM_RESTART_COUNT=1 again
[ "$outcome" = 0:1 ] || bug "$outcome for a requeue"
holds "only the same command was refused, and only for others' files"
