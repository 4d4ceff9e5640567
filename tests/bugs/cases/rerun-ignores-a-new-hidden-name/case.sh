# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program lists a directory, and uses names that begin with a dot. The job is stopped, one is added, and the same command gives the old answer.
# Control: the job's own names and ours stop nothing, and no new name stops a requeue (part of this case).
. "$lib/twice/lib.sh"
mkdir in; touch in/.a.fq
begin 'count in/.*.fq'; stop; touch in/.b.fq; again
[ "$outcome" != 0:1 ] || bug "status 0, with the old count"
[ "${outcome%%:*}" = 125 ] || bug "$outcome after one was added"
begin 'count in/.*.fq'; stop; rm in/.b.fq; again
[ "${outcome%%:*}" = 125 ] || bug "$outcome after one was removed"
touch in/.a.fq.swo
begin 'count in/.*.fq' 'count *' 'run touch in/.childs' 'lock in/.own'; stop
mkdir .tessellate; touch in/.nfs0000000000a1b2c300000001; again
[ "${outcome%%:*}" = 0 ] || bug "$outcome for our names, and the job's own"
begin 'count in/.*.fq'; stop; rm in/.a.fq.swo; touch in/{.a.fq.swp,.#a.fq,.DS_Store}; refused in/.a.fq.swp 1
export SLURM_JOB_ID=7; arguments=(in)
begin 'count in/*'; stop; touch in/.b.fq.Xq3zPw; SLURM_RESTART_COUNT=1 again
[ "$outcome" = 0:0 ] || bug "$outcome for a requeue"
holds "it was refused"
