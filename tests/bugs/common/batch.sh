# Mocks of PBS and LSF with two machines, as in crates/tessellate/tests/cli/launching/batch.rs.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up && mkdir -m 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
mkdir "$dir"/{bin,spool,scratch,signs}; ln -s "$ts" "$dir/bin/tessellate"
printf '#!/bin/bash\nenv -i setsid -fw "${@:2}" </dev/null >>%s 2>&1\n' "$dir/tasks" >"$dir/bin/pbs_tmrsh"
printf '#!/bin/bash\nenv -i setsid -fw "${@:4}" </dev/null >>%s 2>&1\n' "$dir/tasks" >"$dir/bin/blaunch"
chmod +x "$dir"/bin/{pbs_tmrsh,blaunch}; printf '127.0.0.%s\n' 1 2 >"$dir/nodes"
export PATH=$dir/bin:$PATH TESSELLATE_INTERFACE=lo
id=100
# qsub|bsub COMMAND...: starts a batch job. Sets $id, $script (a pid), and its logs $out and $err.
qsub() {
  id=$((id + 1)); out=$dir/spool/$id.head.OU err=$dir/spool/$id.head.ER; mkdir "$dir/scratch/pbs.$id.head"
  env --default-signal PBS_JOBID=$id.head PBS_JOBNAME="${name:-asm}" PBS_ENVIRONMENT=PBS_BATCH ENVIRONMENT=BATCH PBS_NODEFILE="$dir/nodes" NCPUS=1 \
    PBS_O_WORKDIR="$PWD" TMPDIR="$dir/scratch/pbs.$id.head" setsid -w "$@" >"$out" 2>"$err" & script=$!
}
bsub() {
  id=$((id + 1)); out=$dir/spool/1700.$id.out err=$dir/spool/1700.$id.err
  env --default-signal LSB_JOBID=$id LSB_JOBINDEX=0 LSB_JOBNAME="${name:-asm}" LSB_JOBFILENAME="$dir/spool/1700.$id" LS_SUBCWD="$PWD" \
    LSB_MCPU_HOSTS='127.0.0.1 1 127.0.0.2 1 ' setsid -w "$@" >>"$out" 2>>"$err" & script=$!
}
# Waits for the batch job's end, and sets $status.
finish() { ends "${1:-40}" $script || unsure "job $id did not end: $(tail -n 3 "$err")"; rm -rf "$dir"/scratch/*; echo "job $id gave $status:"; uniq "$err"; }
# Takes a checkpoint of the job in the default directory.
save() { "$ts" checkpoint .tessellate/*-*; }
