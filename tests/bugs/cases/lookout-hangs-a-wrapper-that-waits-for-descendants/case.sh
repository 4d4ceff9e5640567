# Class: hang
# Needs: plain use
# Promise: a script whose run has finished goes on, as in 0.3.0.
# Happens: A Slurm script has `strace -f -c tessellate run ...; touch after`. The run finishes, but strace waits for all descendants. One is the lookout's `srun`,
#   which waits for the script. The allocation idles until its time limit. So it must with any subreaper that waits for all that it has started.
# Cause: crates/hosts/src/slurm/lookout.rs: the lookout's srun is a descendant of the first run, and outlives it. Seen in `ps`.
# Fix: Let that srun go once its step has started, if Slurm allows. Or post none under a tracer or a subreaper that is not the script.
# Control: no strace.
# Repeats: 3 of 3 runs; the control 0 of 1
. "$lib/common/allocation.sh"; needs strace
wrapper='strace -f -c -o calls'; [ -z "${CONTROL:-}" ] || wrapper=
printf '#!/bin/bash\n#SBATCH --nodes=2 --output=%s\n%s "%s" run -- seq 60 >out\ntouch after\n' "$dir/said" "$wrapper" "$ts" >job
id=$(sbatch --parsable job) && within 60 grep -sqx 60 out || unsure "the run did not finish: $(cat "$dir/said")"
within 20 test -e after || bug "20 s after its run's end the script still waits, for: $(squeue -hs -o %j | xargs)"
holds "the script went on"
