# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: As `snapshot-hides-an-empty-marker`, but the snapshot is from a time when a command of the job had run since the checkpoint. The job skips its work.
# Control: Nothing goes back.
always=--rerun-children options=--rerun-children
before='meet "zero"; system q(echo one >&2; until [ -e ../signs/one ]; do sleep .1; done)'
first() { at zero; "$ts" checkpoint "$dir/home/job" || unsure "no checkpoint"; pass zero; at one; kill_launcher; }
interrupt=first
. "$lib/common/forgotten.sh"
forgotten '$is_done = -e $marker or open F, ">$marker"'
holds "it halted, and went on without the marker"
