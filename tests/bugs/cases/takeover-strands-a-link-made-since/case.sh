# Class: lost data
# Promise: docs/files-and-failures.md: a written file that has other hard links keeps its inode.
# Shows: another process links a file that the job writes, after the last checkpoint. A takeover from a paused launcher gives the file a new inode,
#   and that link silently keeps the old, partial content.
# Cause: `Wanted::needs_own_inode` goes by the count of links at the cut, and not by the survivor's.
# Left to try: count the survivor's links, less those that the job and the undo directory have added since.
# Limit: 90
here=$here/../takeover-halts-at-file-with-other-links
. "$here/steps.sh"
echo old >file
begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end' 'append file last'
said two
kill -STOP $job
ln file twin
resume
[ $status = 0 ] || unsure "there was no takeover"
cmp file twin || bug "the file has $(xargs <file), and its link $(xargs <twin)"
holds "both names have it all"
