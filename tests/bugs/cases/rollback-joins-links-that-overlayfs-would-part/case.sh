# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: overlayfs treats two hard links of its lower layer as two files, once either is changed. The job renames one over the other. A rollback brings both back as true
#   hard links, so the rename then does nothing.
# Cause: both names show one inode, and nothing tells whether that is of the lower layer. No call can put a name back there.
# Tried: no fix. A restore would have to make a copy for each name, once it has seen the inode change.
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
