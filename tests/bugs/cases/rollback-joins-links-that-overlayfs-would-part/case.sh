# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: overlayfs treats two hard links of its lower layer as two files, once either is changed. The job renames one over the other. A rollback brings both back as true
#   hard links, so the rename would then do nothing. The job halts instead, if it is seen that such a rename did something.
# Cause: both names show one inode, so the ledger takes them for one file. No call can put a name back in the lower layer.
# Tried: opening both names for writing before a rename is logged, so that overlayfs parts them first. This case then holds, but that was not kept: it changes
#   files before the log has them, even if the rename fails, and the `close` would release the job's `fcntl` locks. It also leaves out `unlink`, and files that
#   the ledger knows already. The ledger needs a key for each such name, so that a restore builds a copy for each. `inotify_add_watch` tells them from true
#   links with no change: it gave two watches for two lower names with index=off, and one for upper links and with index=on.
# Limit: 90
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/steps.sh"
mkdir layers image && mount -t tmpfs layers layers && mkdir layers/{lower,upper,work} || unsure "cannot mount"
echo A >layers/lower/data; ln layers/lower/{data,twin}
mount -t overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work,index=off image image || unsure "needs overlayfs"
begin 'say one' 'await ../go' 'mv image/twin image/data' 'say two' 'await ../end'
said two
before=$(ls image | xargs)
kill_launcher
resume
[ "$status $(ls image | xargs)" = "0 $before" ] || bug "status $status, and there are" $(ls image)
holds "it did as before"
