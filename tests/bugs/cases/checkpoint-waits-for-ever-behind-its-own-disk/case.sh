# Class: hang
# Needs: plain use (two machines, whose disks stick)
# Promise: `no-hang`: a checkpoint that cannot be made fails, and the job goes on.
# Happens: The drive of both stores sticks, so neither can be left out. `checkpoint` waits for as long as that lasts, and says nothing.
# Cause: A worker had no deadline for its own node's disk.
# Control: The drive does not stick.
# Limit: 240
. "$lib/common/one-drive.sh"
[ -n "${CONTROL:-}" ] || kill -STOP "${drives[0]}"
timeout 150 "$ts" checkpoint "$dir/job"; verdict=$?
kill -CONT "${drives[0]}"
[ $verdict != 124 ] || { said; bug "\`checkpoint\` has waited 150 s for a drive that is stuck"; }
[ $verdict != 0 ] || [ -n "${CONTROL:-}" ] || bug "a checkpoint was confirmed on a drive that is stuck"
goes_on && checkpoint || { said; bug "the job did not go on saving once the drive was back"; }
finish
holds "the checkpoint failed, and the next was committed"
