# Class: broken-promise
# Needs: plain use (stores on a disk that something else keeps busy)
# Promise: `slow-disk`: a busy disk has not failed.
# Happens: Two stores share a drive of 2 MB/s, on which others have queued 48 MiB. The checkpoint fails with "it did not answer in time", though the drive never stands still.
# Cause: A store had 10 s for a call and 60 s for a sync, whatever its disk was doing.
# Control: Nothing else writes.
# Limit: 300
. "$lib/common/one-drive.sh"
if [ -z "${CONTROL:-}" ]; then
  for ((n = 0; n < 48; n++)); do dd if=/dev/zero of="$dir/shared/other$n" bs=1M count=4 oflag=direct status=none; done
  sync -f "$dir/shared"; echo 2 >"$dir/speed0"
  (
    for ((n = 0; n < 48; n++)); do dd if=/dev/zero of="$dir/shared/other$n" bs=1M count=4 oflag=direct conv=notrunc status=none & done
    wait; : >"$dir/speed0"
  ) &
  sleep 1
fi
timeout 200 "$ts" checkpoint "$dir/job" || { said; bug "the checkpoint failed, though the drive was getting on"; }
finish
holds "it waited for the busy drive"
