# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-just-before-the-cut-is-lost, for a process that has had the file open all along.
# Limit: 90
needs_root; needs strace mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
truncate -s 16M ../image && mkfs.ext4 -q ../image && mount -o loop ../image "$PWD" && cd "$PWD" || unsure "cannot mount a loop device"
. "$here/holder.sh"
