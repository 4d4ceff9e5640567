# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: As `snapshot-hides-an-empty-marker`, but a command of the job looks for the marker. The job skips its work.
# Control: Nothing goes back.
# Limit: 300
options=--rerun-children
. "$lib/common/forgotten.sh"
forgotten '$is_done = !system q(test -e "$M") or open F, ">$marker"'
forgotten '$is_done = !!system q(mkdir "$M" 2>/dev/null)'
forgotten '$is_done = !!`ls ../notes` or open F, ">$marker"'
holds "each halted, and went on without the marker"
