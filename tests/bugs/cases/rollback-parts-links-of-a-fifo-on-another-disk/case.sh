# Class: wrong answer
# Promise: docs/files-and-failures.md: names that the job touched return.
# Shows: rollback-parts-older-links-of-a-fifo, on another file system than the job's directory. So it is if the job has started a child since it removed the name.
# Cause: no link to the FIFO can be kept in the undo directory, and nothing else leads to an inode whose other names are unknown. A child would count that link, so it is given up.
# Tried: the link. One beside the FIFO would show to other processes, and keep its directory from being removed. A halt would lose jobs that delete a tree from `cp -al`.
#   Also looking for the inode beside the lost name. This case then held, but not with the other name in another directory, where `cp -al` puts it, so that was not kept.
#   Only a walk of the whole file system would find every name, and a file handle needs CAP_DAC_READ_SEARCH.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mount -t tmpfs fifos "$PWD" && cd "$PWD" || unsure "cannot mount"
here=$here/../rollback-parts-older-links-of-a-fifo
. "$here/case.sh"
