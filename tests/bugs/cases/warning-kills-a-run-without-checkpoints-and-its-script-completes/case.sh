# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: no later line of a batch script uses half an output, however the script is written.
# Happens: A script with the documented `--signal=USR1@600` gets one node (or has `--checkpoint-every never`), so its run takes no checkpoints.
#   Slurm warns the job's steps. Natively the program is in no step, hears nothing, and runs on. Here our own step hears it, and hands it to the
#   program, which dies. That counts as the program's own failure: no message, the script goes on with half an output, and the job is COMPLETED 0:0.
#   `--requeue` changes nothing. 0.3.0 does the same.
# Cause: docs/launching.md: stop signals "go to the program if nothing could go on with the job"; script.rs `report` then says has_finished(). Only read.
# Fix: A warning that came through our own step is not the program's. Without checkpoints, ignore it, or at least count the run as unfinished.
# Control: no warning.
# Repeats: 4 of 4 runs; the control 0 of 1
. "$lib/common/allocation.sh"; build slow
cat >job <<END
#!/bin/bash
#SBATCH --nodes=1 --output=$dir/said
"$ts" run -- "$dir/slow" 60 >out
wc -l <out >count
END
id=$(sbatch --parsable job) && within 40 grep -q 'at 10' "$dir/said" || unsure "the job did not start"
[ -n "${CONTROL:-}" ] || scancel --signal=USR1 "$id"
within 60 has_left "$id" || unsure "the job did not end"
cat "$dir/said"
[ ! -e count ] || [ "$(cat count)" = 60 ] || bug "the script went on with $(cat count) of 60 lines, and $(scontrol show job "$id" | grep -o 'JobState=[A-Z]*')"
holds "no line used half an output"
