# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: As `snapshot-hides-an-empty-marker`, but the marker is a directory or a link, and the job finds it by a test, a failure or a listing. It skips its work.
# Control: Nothing goes back.
# Limit: 300
. "$lib/common/forgotten.sh"
forgotten '$is_done = -d $marker or mkdir $marker'
forgotten '$is_done = !mkdir $marker'
forgotten '$is_done = rmdir $marker or mkdir $marker'
forgotten '$is_done = -l $marker or symlink "nowhere", $marker'
forgotten 'opendir D, "../notes"; $is_done = grep /done/, readdir D or mkdir $marker'
holds "each halted, and went on without the marker"
