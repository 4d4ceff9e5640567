# Class: lost job
# Promise: docs/launching.md: "When Tessellate gets SIGTERM, it stops the threads, takes a checkpoint and exits with status 143"
# Shows: SIGTERM goes to every process under the script, as from Nextflow. The `srun` of Slurm 26.05 has no thread that waits for it, so none is held, and each kills its
#   step. The last checkpoint is lost without a word. Slurm is a mock, made after that release's src/srun/signals.c.
# Control: a real Slurm 22.05 is in the test `a_slow_last_checkpoint_outlasts_sigterm_to_every_process`. An `srun` that cannot be kept from hearing gets a warning (part of this case).
mkdir "$dir"/{bin,disk}; cp "$here/srun" "$dir/bin"; PATH=$dir/bin:$PATH
printf '#!/bin/sh\nif [ "$1" = --version ]; then cat "$0.version"; else echo n1 127.0.0.1; echo n2 127.0.0.1; fi\n' >"$dir/bin/sinfo"; chmod +x "$dir/bin/sinfo"
printf '#!/bin/sh\nexit 1\n' >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
echo AuthType=auth/slurm >"$dir/slurm.conf"
export SLURM_CONF=$dir/slurm.conf SLURM_JOB_ID=1 SLURM_JOB_NODELIST=n1,n2 SLURM_JOB_CPUS_PER_NODE='1(x2)'
echo slurm 26.05.0 >"$dir/bin/sinfo.version"
run=("$ts" run --store "$dir/disk" --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e 'mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"')
"${run[@]}" 2>"$dir/said" & job=$!
within 30 test -d ../waiting || unsure "the job did not start: $(cat "$dir/said")"
# The launcher hears last, so that a quick checkpoint cannot outrun them.
kill -STOP $job
mapfile -t sruns < <(pgrep -P $job -f "$dir/bin/srun"); [ ${#sruns[@]} = 2 ] || unsure "there are not two of srun"
kill "${sruns[@]}" $job
within 2 gone "${sruns[0]}"
kill -CONT $job
ends 60 $job && [ $status = 143 ] || bug "the job did not stop: $(tail -n 1 "$dir/said")"
[ "$(status 's["checkpoints_committed"]')" = 1 ] || bug "the last checkpoint was lost: $(tail -n 1 "$dir/said")"
! grep "srun cannot" "$dir/said" || bug "a needless warning"
touch ../go
echo slurm 25.11.0 >"$dir/bin/sinfo.version"
"${run[@]}" 2>"$dir/said" || bug "the job did not go on: $(tail -n 1 "$dir/said")"
grep "warning: srun cannot" "$dir/said" || bug "no warning of an srun that hears SIGTERM"
holds "the last checkpoint was taken"
