# Class: lost data
# Promise: docs/compatibility.md, of a mapping that is a copy: "the job halts if another process changes a page that it holds"
# Shows: on a file system that might have a server, here ramfs, the job keeps saving both ends of a page. Another process stores once
#   between them. The job does not halt, and that store is undone.
# Control: the native run, which is checked first.
needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mkdir files; mount -t ramfs ramfs files || unsure "cannot mount a file system"
way=save
. "$here/trials.sh"
