# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-by-holder-before-the-cut-is-lost, on a file system without `FALLOC_FL_COLLAPSE_RANGE`. So it is on any, if the file is to become empty.
# Limit: 90
needs_root; needs strace unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mount -t tmpfs results "$PWD" && cd "$PWD" || unsure "cannot mount"
here=$here/../line-appended-by-holder-before-the-cut-is-lost
. "$here/holder.sh"
