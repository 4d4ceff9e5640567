# Class: lost-data
# Promise: `two-machines`: a checkpoint is committed only when two machines have all of it.
# Happens: the drive of node 1 flips a bit in each large write. A checkpoint is confirmed with a copy on it. Node 3, which has the other, is then lost, and the checkpoint with it.
# Cause: only scrubbing reads a new segment back, and that may rest for a minute, or be hours behind.
# Limit: 200
. "$here/drives.sh"
plug_in 1; start_daemons 4
start 32
has_its_share() { [ "$(status "s['nodes'][1]['guest_bytes']")" -gt $((4 << 20)) ]; }
within 60 has_its_share || unsure "node 1 holds too little"
echo garbling >"$dir/speed1"
checkpoint || bug "three sound disks took no checkpoint: $(said)"
kill -9 ${daemons[3]}; rm -r "$dir/s3"
within 60 eval 'has_recovered 3 || gone $job'; said
has_recovered 3 || bug "the confirmed checkpoint went with node 3"
grep -q 'its disk spoils what it is given' "$dir/err" || bug "the drive was not named"
finish
holds "the job outlived the loss of node 3"
