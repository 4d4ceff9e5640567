# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it goes on from the last checkpoint, or is refused. `lost-undo`: without its undo log a job always halts. Also `confirmed-kept`.
# Happens: A job has its directory on a scratch disk, and its output elsewhere. It is stopped with a confirmed checkpoint. The same command comes, as from a
#   requeue, while that disk is not mounted. The state directory names an unfinished job at that very path, and the nodes have its checkpoint. It should be
#   refused. It makes the directory in the bare mount point, starts afresh without a word, appends the first half again, and exits 0.
# Cause: `make_way` (crates/launcher/src/earlier.rs:92) looks only in the directory, and never asks `StateFiles::unfinished`. Read, and the outcome fits.
# Fix: Note the directory's mount beside its path, and refuse if that has gone. To refuse whenever the directory has gone would cover a lost one too, which
#   needs --from-copies, but also a user's `rm -r`. See backup-of-the-last-job-passes-for-this-one and jobs-forgets-a-job-whose-disk-was-away.
# Control: CONTROL=1 leaves the disk mounted.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs_root; needs unshare mkfs.ext4
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build halves
mkdir "$dir/scratch" && truncate -s 64M "$dir/image" && mkfs.ext4 -q "$dir/image" && mount -o loop "$dir/image" "$dir/scratch" || unsure "cannot mount"
start_daemons 2
command=("$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/scratch/me/job" -- "$dir/halves" out "$dir/gate")
"${command[@]}" >/dev/null & job=$!
within 20 grep -q first out && "$ts" checkpoint "$dir/scratch/me/job" || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || within 10 umount "$dir/scratch" || unsure "cannot unmount"
touch "$dir/gate"
timeout 40 "${command[@]}" >/dev/null; status=$?
case "$status $(xargs <out)" in "0 first half second half" | "125 first half") holds "status $status" ;; esac
bug "status $status, and the output is '$(xargs <out)'"
