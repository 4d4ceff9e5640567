# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: A child writes to a disk that stands still, and that neither the program nor the child's command names. The job should wait or halt. It warns, and records status 0.
# Control: `unrelated-disk-holds-up-the-job`.
# Limit: 120
needs_root; needs mkfs.ext4 unshare fsfreeze
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
cd "$dir"
disk() { truncate -s "$2" "$1" && mkfs.ext4 -q "$1" && mkdir "$3" && mount -o loop,noatime "$1" "$3" || unsure "cannot mount a loop device"; }
disk outer-image 128M outer; disk outer/image 64M stuck
echo a >stuck/out; ls -lR stuck; sync -f stuck
trap 'fsfreeze -u "$dir/outer"' EXIT
fsfreeze -f outer || unsure "cannot freeze the disk"
"$ts" run --nodes 2 --job-dir job --checkpoint-every never -- "$dir/parent" 'cd stuck && echo b >>out' &
ends 20 $! || holds "the job waits for the disk"
[ $status = 125 ] || bug "status $status, though the child's output cannot have reached the disk"
holds "the job halted"
