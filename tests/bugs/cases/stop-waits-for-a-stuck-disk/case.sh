# Class: hang
# Promise: docs/promises.md, `NoHang`: "The job goes on or halts"; docs/launching.md: "If there is no time for that last checkpoint, the one before it is used."
# Shows: a node's disk sticks during an ordinary checkpoint, and the job then gets SIGTERM. It should exit with 143 in the end. It waits for
#   as long as the disk is stuck, and a second SIGTERM changes nothing. With OWN=1 the disk sticks in the stop's own checkpoint, to the same effect.
# Seen: 1 of 1 before its fix.
# Limit: 200
needs_root; needs mkfs.ext4 unshare fsfreeze
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build tick
mkdir "$dir/s0"
truncate -s 1G "$dir/disk" && mkfs.ext4 -q "$dir/disk" && mount -o loop "$dir/disk" "$dir/s0" || unsure "cannot mount a loop device"
trap 'fsfreeze -u "$dir/s0"' EXIT
start_daemons "${NODES:-3}"
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/tick" 600 2> >(cat >"$dir/err") & job=$!
within 30 grep -q tick "$dir/err" || unsure "the program did not start"

if [ -n "${OWN:-}" ]; then kill $job; else checkpoint & fi
for ((look = 0; look < 2000; look++)); do [ -z "$(find "$dir/s0" -path '*drafts*' -size +20M)" ] || break; sleep .005; done
fsfreeze -f "$dir/s0" || unsure "cannot freeze the disk"
[ -n "$(find "$dir/s0" -path '*drafts*' -size +20M -size -550M)" ] || unsure "the disk did not stick while the part was written"
[ -n "${OWN:-}" ] || kill $job
ends 120 $job || bug "the job has not stopped 120 s after SIGTERM"
grep -v tick "$dir/err"
[ $status = 143 ] || bug "the status was $status"
[ "${NODES:-3}" = 3 ] || ! grep -q 'left out' "$dir/err" || unsure "the disk was left out"
holds "the job stopped without that checkpoint"
