# Class: broken-promise
# Needs: plain use
# Promise: `stop`: a stop gives 143, and a refusal 125.
# Happens: A recipe of `make` submits the documented script (`exec tessellate run ...`), so the job inherits MAKELEVEL. A run that is refused, halts or stops then
#   dies of SIGTERM: Slurm shows ExitCode=0:15, and `sbatch --wait` gives 1. A halt cannot be told from a stop. 0.3.0 gave 125:0 and 143:0.
# Cause: crates/hosts/src/guard/recipe.rs: slurmstepd lacks MAKELEVEL and shares the script's session, so `has_recipe` takes it for make. Only read.
# Fix: Cut the line at slurmstepd, as line_to_script does; or more generally at the first ancestor that is not of this job.
# Control: it is submitted without make.
# Repeats: 3 of 3 runs; the control 0 of 1
. "$lib/common/allocation.sh"; needs make; build slow
printf '#!/bin/bash\n#SBATCH --nodes=2 --output=%s\nexec "%s" run -- "%s" 100 >out\n' "$dir/said" "$ts" "$dir/slow" >job
printf 'submit:\n\t@sbatch --parsable job\n' >Makefile
if [ -n "${CONTROL:-}" ]; then id=$(sbatch --parsable job); else id=$(make -s); fi
within 40 grep -q 'at 10' "$dir/said" || unsure "the job did not start"
scancel --signal=USR1 "$id"; within 60 has_left "$id" || unsure "the job did not end"
code=$(scontrol show job "$id" | grep -o ' ExitCode=[0-9:]*')
[ "$code" = " ExitCode=143:0" ] || bug "a stop gave$code"
holds "a stop gave 143"
