# Class: lost data
# Promise: docs/files-and-failures.md: a written file that has other hard links keeps its inode.
# Shows: another process links a file that the job writes, after the last checkpoint. A takeover from a paused launcher gives the file a new inode,
#   and that link silently keeps the old, partial content.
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
