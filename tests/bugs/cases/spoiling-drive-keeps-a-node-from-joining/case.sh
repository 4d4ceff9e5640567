# Class: lost-job
# Promise: `failed-disk`, `returns`: a node that is back is used.
# Happens: the drive of one node of three spoils what it is given, and another node is lost. That comes back, but cannot join, and no checkpoint is made until the drive is mended.
# Cause: a node joins at a checkpoint. The bad drive is one of the last two, so it is not left out, and fails each attempt.
# Limit: 240
. "$here/drives.sh"
plug_in 0; start_daemons 3
start 32
has_its_share() { [ "$(status "s['nodes'][0]['guest_bytes']")" -gt $((4 << 20)) ]; }
within 60 has_its_share || unsure "node 0 holds too little"
echo garbling >"$dir/speed0"
checkpoint || unsure "no checkpoint: $(said)"
kill -9 "${daemons[1]}"; wait "${daemons[1]}"; rm -r "$dir/s1"
within 60 has_recovered 2 && goes_on || unsure "it did not get over the loss: $(said)"
start_daemon 1
has_joined() { has_recovered 3 || "$ts" join "$dir/job" "127.0.0.1:${ports[1]}"; }
within 20 has_joined || bug "the node cannot join: $(said | tail -n 1)"
finish
holds "the node joined"
