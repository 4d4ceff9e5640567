# Class: broken-promise
# Needs: an ordinary fault
# Promise: rollback-rules.md: a new file that has a reader waits as `.tessellate-set-aside-*-awaited-*` until the job makes it again.
# Happens: After its checkpoint a job removes an empty directory, makes it again, and writes a file there that another process reads. A node is lost.
#   The job ends with status 0, the reader gets a part, and the hidden file stays for good in the directory above.
# Cause: Only read: `rmdir` moves set-aside files up, with a warning, but `PutBy::place` in crates/rollback/src/awaited.rs keeps the old path.
# Fix: Follow that move, or remove an awaited file with its directory.
# Control: The directory is not removed.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/turns.sh"
mkdir sub
again=('rmdir sub' 'mkdir sub'); [ -z "${CONTROL:-}" ] || again=()
begin 'meet one' "${again[@]}" 'open sub/out w' 'put one' 'meet two' 'put two' close
save_at one; pass one; at two
exec 5<sub/out
kill_worker
pass two; succeeds
left=$(find . -name '*tessellate-*'); [ -z "$left" ] || bug "this was left: $left; the reader got: $(xargs <&5)"
[ "$(xargs <&5)" = 'one two' ] || bug "the reader got only a part"
holds "nothing was left, and the reader got all of it"
