# Class: lost-job
# Needs: an ordinary fault, under Slurm
# Promise: `requeued`: after the loss of the launcher's machine, a requeue goes on if all that the job saw is as it was.
# Happens: As in `own-removal-refuses-the-same-command`, but what the launcher had not synced is lost too. The requeue is refused, which ends an unattended job.
# Control: It is refused if its script stages the directory again without in/1 (part of this case).
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$lib/common/slurm.sh"; . "$here/turns.sh"
start_slurm 2
# try LINE: the script runs that first when it has been requeued.
try() {
  rm -rf in "$dir"/{job,err,out} ../signs/*; mkdir in; echo 1 >in/1; echo 2 >in/2
  cat >"$dir/script" <<END
#!/bin/bash
[ -z "\$SLURM_RESTART_COUNT" ] || $1
echo \$\$ >"$dir/pid"
exec "$ts" run --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" "load in/1" "rm in/1" "meet a" "load in/2" "rm in/2" "meet b" print >"$dir/out"
END
  id=$(sbatch --parsable --nodes=2 --output="$dir/err" "$dir/script") || unsure "cannot submit"
  save_at a; pass a; at b
  kill -9 "$(cat "$dir/pid")"; within 40 has_left "$id" || unsure "the job did not end"
  find "$dir/job" -name 'dates-*' -delete
  # A directory's time is taken to be a second later than it says.
  sleep 1.1; pass b
  scontrol requeue "$id" && scontrol update JobId="$id" StartTime=now || unsure "cannot requeue"
  within 60 has_left "$id" || unsure "the requeue did not end"
  cat "$dir/err"
}
try true
[ "$(cat "$dir/out")" = 3 ] || bug "it did not go on: $(tail -n 1 "$dir/err")"
try 'echo 2 >in/2'
grep -q "had read and removed" "$dir/err" || bug "it went on after its script had staged the inputs again"
holds "it went on unless its script had changed the directory"
