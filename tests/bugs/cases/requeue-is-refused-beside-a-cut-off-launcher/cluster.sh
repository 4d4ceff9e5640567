# A throw-away Slurm on the machines of machines.sh. Machines 0 to 2 are its nodes, and 9 has the controller.
needs sbatch /usr/sbin/{slurmd,slurmctld,munged,mungekey}
export SLURM_CONF=$dir/slurm.conf; host=$(uname -n | cut -d. -f1)
cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=$host(10.9.0.10)
SlurmUser=root
AuthInfo=socket=$dir/munge,cred_expire=5
StateSaveLocation=$dir/slurm-state
SlurmctldPidFile=$dir/slurmctld.pid
SlurmdSpoolDir=$dir/spool-%n
SlurmdPidFile=$dir/slurmd-%n.pid
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=1000
MailProg=/bin/true
SlurmdTimeout=20
NodeName=n[0-2] NodeAddr=10.9.0.[1-3] CPUs=1 RealMemory=2000
PartitionName=all Nodes=ALL Default=YES
END
slurm() { on 9 "$@"; }
for i in 0 1 2 9; do boot $i; done
/usr/sbin/mungekey --keyfile "$dir/munge.key"
on 9 /usr/sbin/munged --foreground --force --key-file="$dir/munge.key" --socket="$dir/munge" --pid-file="$dir/munge.pid" --seed-file="$dir/seed" 2>>"$dir/slurm.log" & disown
within 10 test -e "$dir/munge" || unsure "munged did not start"
on 9 /usr/sbin/slurmctld -D >>"$dir/slurm.log" 2>&1 & disown
for i in 0 1 2; do on $i /usr/sbin/slurmd -D -N n$i >>"$dir/slurm.log" 2>&1 & disown; done
within 30 eval '[ "$(slurm sinfo -h -N -o %T | grep -c ^idle$)" = 3 ]' || unsure "Slurm did not start: $(tail -n 5 "$dir/slurm.log")"
# submit OPTION...: the documented script, on two nodes. Returns once the job has a checkpoint, and sets $id.
submit() {
  cat >"$dir/batch" <<END
#!/bin/bash
#SBATCH --nodes=2 --requeue --open-mode=append --output=$dir/err $*
exec "$ts" run --requeue --job-dir "$job_dir" -- "$dir/script" "print one" "await $dir/go" "print two" >out
END
  id=$(slurm sbatch --parsable "$dir/batch") && within 40 grep -q tick "$dir/err" && checkpoint || unsure "the job did not start: $(cat "$dir/err")"
  [ "$(field BatchHost)" = n0 ] || unsure "the script is not on n0"
}
field() { slurm scontrol --oneliner show job "$id" | tr ' ' '\n' | sed -n "s/^$1=//p"; }
is_over() { sleep 1; [[ $(field JobState) =~ COMPLETED|FAILED|CANCELLED ]]; }
goes_on() { grep -q 'going on from checkpoint [0-9]*, in' "$dir/err"; }
