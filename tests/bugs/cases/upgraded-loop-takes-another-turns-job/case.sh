# Class: wrong-answer
# Needs: plain use
# Promise: `binary`: a run is known by the variables that the script set. `upgrade-same-command`: Slurm's requeue goes on.
# Happens: A --binary script runs one command twice, with SCRATCH=a and SCRATCH=b. Release 0.2.0 is stopped in the second run, and Slurm (imitated) requeues the
#   job under this release. The FIRST run is taken for the stopped second, and the second then starts afresh. The status is 0, with no warning: a has no output,
#   and b has it twice. 0.2.0 alone gets it right, and so does this release alone.
# Cause: crates/launcher/src/namesakes.rs:30. A run with no directory of its own takes any sibling that `lacks_facts`, if `has_same_place`. That compares only
#   the count and `that_differ`, which passes over all that "follows the allocation" (SCRATCH, THREADS, OMP_NUM_THREADS, CUDA_VISIBLE_DEVICES...), over SLURM_* in a
#   requeue, and over files that the script opened. The place's hash counts those. `lacks_facts` lasts for the job's life. Read, and the controls fit.
# Fix: Compute the place as each released format did, and compare that. Or compare every variable that the script set.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
build job; mkdir a b "$dir/bin"; touch a/gate
cat >"$dir/script" <<END
#!/bin/sh
set -e
: >a/out
for sample in a b; do SCRATCH=\$sample $dir/job; done
END
chmod +x "$dir/script"
# With an empty PATH, so that no command of a real Slurm is run.
batch=(env "PATH=$dir/bin" SLURM_JOB_ID=70001)
command=(run --nodes 2 --job-dir "$dir/jobs" --binary job -- "$dir/script")
"${batch[@]}" "$old" "${command[@]}" >/dev/null & job=$!
within 20 grep -q first b/out && "$old" checkpoint "$dir"/jobs/job-* || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch b/gate
timeout 40 "${batch[@]}" SLURM_RESTART_COUNT=1 "$ts" "${command[@]}" >/dev/null; status=$?
found="status $status; a has '$(xargs <a/out)', and b has '$(xargs <b/out)'"
[ "$found" = "status 0; a has 'first second', and b has 'first second'" ] || bug "$found"
holds "each turn had its own job"
