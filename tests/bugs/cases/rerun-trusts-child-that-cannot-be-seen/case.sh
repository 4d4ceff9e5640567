# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A child runs a set-user-id program, which must not be traced. What that reads is corrected, and the same command gives the old answer.
# Control: the program has its rights, and the same Slurm job goes on when it is requeued (part of this case).
. "$lib/twice/lib.sh"
cp /bin/cat own; chmod u+s own
echo './own reads; ./own /proc/self/status | grep TracerPid | cut -f2' >script; echo old >reads
old=$'old\n0'
export SLURM_JOB_ID=7
begin 'run sh script'; stop; echo corrected >reads
SLURM_JOB_ID=8 again; [ "${outcome%%:*}" = 125 ] || bug "a new submission gave $outcome"
SLURM_JOB_ID=8 SLURM_RESTART_COUNT=1 again; [ "${outcome%%:*}" = 125 ] || bug "that one's requeue gave $outcome"
SLURM_RESTART_COUNT=1 again; [ "$outcome" = "0:$old" ] || bug "the first one's requeue gave $outcome"
holds "only the same submission went on"
