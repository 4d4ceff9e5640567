# Class: lost job
# Promise: docs/launching.md: an input is judged by its bytes
# Shows: an input of over 256 MiB gets a new time and keeps its bytes, as after a batch script's `cp` or a `touch` against purging. Nothing goes on with the job.
# Control: with its last byte changed, and its old size and time, it is refused (part of this case).
. "$lib/twice/lib.sh"
printf old >in; truncate -s 300M in
export SLURM_JOB_ID=7
resume() { touch "$dir/gate"; "$ts" resume "$dir/job" >out; outcome=$?:$(cat out); }
requeue() { SLURM_RESTART_COUNT=1 again; }
for way in resume requeue again; do
  begin 'size in' 'read in' 'lock guard'; stop; cp in staged; mv staged in; $way
  [ "$outcome" = 0:314572800old ] || bug "$way gave $outcome, with the same bytes"
done
touch -r in dated; begin 'read in'; stop
printf x | dd of=in bs=1 seek=$((300 * 1048576 - 1)) conv=notrunc status=none; touch -r dated in
is_refused "/in has changed" "$ts" resume "$dir/job"
holds "only other bytes were refused"
