# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, and rollback-rules.md: the reader of a new file that the job was still writing has the right bytes after a recovery.
# Happens: After its checkpoint a job makes a file, and another process opens it to read. A node is lost, and the job gets that inode back.
#   A second is lost before the next checkpoint. Now the file is removed, so the reader gets a part and a clean end, and the job ends with status 0.
# Cause: restore/readers.rs, keep_for_readers. Only read: the undo log still has the file's first life, so `has_namesake` or `unfinished` meets another key for the same inode.
# Fix: Take the lives of one inode at one name for one file.
# Control: The second loss is left out.
# Repeats: 3 of 3 runs; the control 0 of 3
. "$here/turns.sh"
begin 'meet one' 'open out w' 'put one' 'meet two' 'put two' close
save_at one; pass one; at two
exec 5<out; rm ../signs/*
kill_worker
pass one; at two
[ out -ef /dev/fd/5 ] || unsure "the first recovery did not keep the inode"
[ -n "${CONTROL:-}" ] || kill_worker
pass one two; succeeds
got=$(xargs <&5)
[ "$got" = 'one two' ] || bug "status 0, and the reader got only: $got"
holds "the reader got all of it"
