# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-by-holder-before-the-cut-is-lost, on a file system without `FALLOC_FL_COLLAPSE_RANGE`. So it is on any, if the file is to become empty.
# Cause: Linux has no call that cuts a file only if its length is unchanged, and appenders take no lock.
# Tried: a lease, which is refused while another has the file open, and collapsing a range, which ext4 and XFS can do if a byte stays.
#   A new inode would send all of that process's later lines to a file that nobody reads, in every rollback.
# Limit: 90
needs_root; needs strace unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mount -t tmpfs results "$PWD" && cd "$PWD" || unsure "cannot mount"
here=$here/../line-appended-by-holder-before-the-cut-is-lost
. "$here/holder.sh"
