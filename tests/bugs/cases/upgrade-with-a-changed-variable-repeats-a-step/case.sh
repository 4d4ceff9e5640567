# Class: wrong-answer
# Needs: plain use
# Promise: `upgrade-same-command`, `held-to`: the command goes on, or is refused and changes nothing.
# Happens: Release 0.2.0 stops a --binary run that has $TMPDIR among its arguments. The requeue has this release, and so another $LOADEDMODULES. Either release
#   alone refuses that. Here the run starts afresh on the half-made output, and the script goes on to make its result from "first half first half second half".
#   Only then comes status 125. The warning says, falsely, that the program's path, directory or `<` file has changed.
# Cause: Format 4 hashes a run's place without $TMPDIR (crates/tessellate/src/places.rs:36), so the directory has another name. The fall-back, `has_same_place`
#   (crates/launcher/src/namesakes.rs:54), takes a differing variable for "another run", where it means "refuse". Read, and the control fits.
#   By reading, so it goes for a script that sets a variable which 0.2.0 excused, such as JOB_ID or XDG_CONFIG_HOME, if that changes the count.
# Fix: Compute the place as each released format did. Then `make_way` refuses it.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build halves
mkdir -p "$dir/scratch/70001" "$dir/bin"
printf '#!/bin/sh\nset -e\n%s out %s $TMPDIR\n/bin/cp out result\n' "$dir/halves" "$dir/gate" >"$dir/script"; chmod +x "$dir/script"
# With an empty PATH, so that no command of a real Slurm is run.
batch=(env "PATH=$dir/bin" SLURM_JOB_ID=70001 "TMPDIR=$dir/scratch/70001")
command=(run --nodes 2 --job-dir "$dir/jobs" --binary halves -- "$dir/script")
"${batch[@]}" LOADEDMODULES=tessellate/0.2.0 "$old" "${command[@]}" >/dev/null & job=$!
within 20 grep -q first out && "$old" checkpoint "$dir"/jobs/halves-* || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
timeout 40 "${batch[@]}" LOADEDMODULES=tessellate/0.3.0 SLURM_RESTART_COUNT=1 "$ts" "${command[@]}" >/dev/null; status=$?
[ "$status $(xargs <out)" != "125 first half" ] || holds "it was refused, and changed nothing"
[ "$status $(xargs <out)" = "0 first half second half" ] || bug "status $status, and the script made the result '$(xargs <result)'"
holds "the requeue went on"
