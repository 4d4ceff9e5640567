# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`; docs/adopting.md: adopt "takes the same options as `tessellate run`", and the job is then "like any other".
# Happens: A batch script has `prog >out & tessellate adopt $!; wait; NEXT`. Slurm's warning, which natively the program would not hear, stops the job. `adopt` and the
#   process that is left give 143. The script goes on with half an output, and the job is COMPLETED. 0.3.0 does the same.
# Cause: only `run` and `resume` call script::guard (crates/tessellate/src/run.rs). Only read.
# Fix: Guard the adopted process's script from the moment that the adoption is committed.
# Control: no warning.
# Repeats: 3 of 3 runs; the control 0 of 1
. "$lib/common/allocation.sh"; build slow
cat >job <<END
#!/bin/bash
#SBATCH --nodes=2 --output=$dir/said
"$dir/slow" 100 >out 2>err & sleep 1
"$ts" adopt \$!; wait
wc -l <out >count
END
id=$(sbatch --parsable job) && within 40 grep -q 'adopted process' "$dir/said" || unsure "no adoption: $(cat "$dir/said")"
[ -n "${CONTROL:-}" ] || { sleep 1; scancel --signal=USR1 "$id"; }
within 60 has_left "$id" || unsure "the job did not end"
[ ! -e count ] || [ "$(cat count)" = 100 ] || bug "the script went on with $(cat count) of 100 lines, and $(scontrol show job "$id" | grep -o 'JobState=[A-Z]*')"
holds "no line used half an output"
