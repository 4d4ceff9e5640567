# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`, `upgrade-same-command`: no job goes on with other input than the command has now.
# Happens: REGRESSION. A tool reads its input and removes it, as `gzip` does. 0.2.0's launcher is killed before the first checkpoint. The script stages a NEW
#   sample, and this release gets the same command. The new sample is set aside, the OLD one comes back, and its answer is given with 0. cf150497 gave the new one's.
#   So it is if the tool had renamed a draft over its input.
# Cause: rollback/src/restore/removal.rs `has_anothers_version`: any name that an older release's job has touched is the job's. Read; the control fits.
# Fix: Where the log cannot tell the job's draft from a new input, refuse unless the name has the first bytes. A file born after the old log's last write is not the job's.
# Control: This release begins the job.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
seq 10 >in
ts=$old begin "load in" "rm in" "meet a" print
at a; kill_launcher
seq 100 >in
pass a; run; finish
[ "$(cat "$dir/out")" = 5050 ] || bug "status 0 with $(cat "$dir/out"), and natively 5050"
holds "the new sample's answer"
