# Class: lost-job
# Needs: an ordinary fault
# Promise: `old-directory`: a copy of the job's directory, "whether made by cp, rsync, tar or a move to another file system", goes on with --trust-copy.
#   `files`: files that the job deleted return. `halt`: the job goes on once the cause is mended.
# Happens: After its checkpoint a job deletes an older file, and its launcher is killed. The operator moves the job's directory to another disk, as after
#   a halt for a full one. `resume --trust-copy` should go on. It halts each time with "Invalid cross-device link", and no remedy. The file stays
#   missing, and its only copy is in the directory of a job that cannot go on, which `remove` would delete.
# Cause: The file was kept as a hard link, kept-*.link. `place_file` (crates/rollback/src/restore/names.rs:82) can only link it back. Read, and the error fits.
# Fix: Copy it to a draft if the link fails with EXDEV. By reading, the node-* links of FIFOs and symbolic links need the same.
# Control: CONTROL=1 copies the directory within its file system.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs_root; needs unshare mkfs.ext4
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build steps
mkdir -m 700 "$dir/other"
[ -n "${CONTROL:-}" ] || { truncate -s 512M "$dir/image" && mkfs.ext4 -q "$dir/image" && mount -o loop "$dir/image" "$dir/other"; } || unsure "cannot mount"
echo precious >reads
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "append out one" "await ../go" "rm reads" "await ../end" "append out two" >/dev/null & job=$!
within 20 grep -q one out && checkpoint || unsure "no checkpoint"
touch ../go; within 20 test ! -e reads || unsure "the program did not go on"
kill -9 $job; wait $job; sleep 1
cp -a "$dir/job" "$dir/other/job" && rm -r "$dir/job" || unsure "cannot move the directory"
touch ../end
timeout 60 "$ts" resume "$dir/other/job" --trust-copy >/dev/null; status=$?
[ $status = 0 ] && [ "$(xargs <out)" = "one two" ] || bug "resume --trust-copy gives $status"
holds "the job went on from its new directory"
