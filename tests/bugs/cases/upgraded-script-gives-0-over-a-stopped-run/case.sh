# Class: wrong-answer
# Needs: plain use
# Promise: `script-stops`: the status is never 0 while a run lies stopped. `upgrade-same-command`: for format 2 the same command is refused, and changes nothing.
# Happens: A --binary script skips a step whose output exists. The release of format 2 is stopped in that step, and this release is given the same command.
#   It should give 125, and name the stopped run. The script makes its result from half an output, and the status is 0, with no warning.
# Cause: `ensure_none_lies_stopped` (crates/tessellate/src/wrapper.rs:57) finds runs by `Status::script` (crates/tessellate/src/jobs.rs, `of_script`), which
#   formats 1 and 2 lack. crates/formats/src/steps/from_2.rs:13 makes it `None`, which says "of no script" and not "unknown". Read, and the control fits.
# Fix: Take a stopped job of an earlier format in the script's place for one of its runs, best before the script starts. By reading, it still has no
#   `script` after this release has resumed it and been stopped.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/659e4096feef0bd96a11ac7c7c0b6510d908ee7b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build halves
printf '#!/bin/sh\nset -e\n[ -e out ] || %s out %s\ncp out result\n' "$dir/halves" "$dir/gate" >"$dir/script"; chmod +x "$dir/script"
command=(run --nodes 2 --job-dir "$dir/jobs" --binary halves -- "$dir/script")
"$old" "${command[@]}" >/dev/null & job=$!
within 20 grep -q first out && "$old" checkpoint "$dir"/jobs/halves-* || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
timeout 40 "$ts" "${command[@]}" >/dev/null; status=$?
[ $status != 0 ] || bug "status 0 while a run lies stopped, and the result is '$(xargs <result)'"
[ $status = 125 ] || unsure "it gave $status"
holds "it was refused"
