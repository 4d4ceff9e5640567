# Class: hang
# Promise: docs/promises.md, `Finishes`.
# Shows: The program writes a file. A child removes it, and puts a link, a directory or a named pipe there, which ext4 gives the same inode number. The job should end with status 0.
#   It halts, or it hangs and ignores SIGTERM.
# Seen: with the first fix of `exit-recorded-before-output-is-on-disk`. Control: it holds at 13fc655.
# Limit: 120
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build writer
truncate -s 64M "$dir/image" && mkfs.ext4 -q "$dir/image" && mkdir "$dir/disk" && mount -o loop "$dir/image" "$dir/disk" && cd "$dir/disk" || unsure "cannot mount a loop device"
for make in "ln -s other" mkdir mkfifo; do
  rm -rf out
  "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/writer" "rm out && $make out" &
  ends 30 $! || bug "after $make, the job hangs"
  [ $status = 0 ] || bug "after $make, status $status"
done
holds "each job finished"
