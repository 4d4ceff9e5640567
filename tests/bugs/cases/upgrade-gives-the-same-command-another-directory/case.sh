# Class: wrong-answer
# Needs: plain use
# Promise: `upgrade-same-command`: for format 2 the same command is refused, and changes nothing. Slurm's requeue goes on. Also `confirmed-kept`.
# Happens: The release of format 2 stops a job whose directory is named after its command. This release gets the same command, as a requeue. It should go on.
#   It does not find the job, starts afresh on the files as they are, appends the first half again, and exits 0. There are two triggers:
#   1. An argument names a $TMPDIR that has the scheduler's id in it, as in `-T $TMPDIR`. That needs no --binary: any job in ./.tessellate will do.
#   2. A --binary script exports PS1, as the `activate` of a Python environment does, or another variable that OF_THE_OCCASION has gained.
#   A warning says, falsely, that "the program's path, its directory or a `<` file has changed".
# Cause: The directory's name is a hash (`job_dir_for`, crates/tessellate/src/venue.rs:108) that is part of the stored format, but is not in formats/.
#   Format 3 changed both `Recipe::identity` (crates/launcher/src/options.rs:78) and the variables of a run's place (crates/tessellate/src/places.rs:54).
#   Confirmed: each trigger leaves the old job where it was, and without them the old job is found.
# Fix: Also look under the name that each released format would have given, and accept its `instance`. Pin the names in a test: a change to OF_THE_OCCASION
#   in a release that only fixes bugs would lose format 3's jobs in the same way.
# Control: CONTROL=1 upgrades without either trigger.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/659e4096feef0bd96a11ac7c7c0b6510d908ee7b
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build halves
mkdir -p "$dir/scratch/70001" "$dir/bin"
wrong=
for trigger in tmpdir prompt; do
  rm -rf "$dir/jobs" "$dir/gate" out; setting='' argument=''
  if [ -n "${CONTROL:-}" ]; then :; elif [ $trigger = tmpdir ]; then argument='$TMPDIR'; else setting='export PS1="(venv) "'; fi
  printf '#!/bin/sh\n%s\n%s out %s %s\n' "$setting" "$dir/halves" "$dir/gate" "$argument" >"$dir/script"; chmod +x "$dir/script"
  # With an empty PATH, so that no command of a real Slurm is run.
  batch=(env "PATH=$dir/bin" SLURM_JOB_ID=70001 "TMPDIR=$dir/scratch/70001")
  command=(run --nodes 2 --job-dir "$dir/jobs" --binary halves -- "$dir/script")
  "${batch[@]}" "$old" "${command[@]}" >/dev/null & job=$!
  within 20 grep -q first out && "$old" checkpoint "$dir"/jobs/halves-* || unsure "no checkpoint"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/gate"
  timeout 40 "${batch[@]}" SLURM_RESTART_COUNT=1 "$ts" "${command[@]}" >/dev/null; status=$?
  [ "$status $(xargs <out)" = "0 first half second half" ] || wrong+=" $trigger: $status, '$(xargs <out)';"
done
[ -z "$wrong" ] || bug "after the upgrade,$wrong"
holds "the requeue went on"
