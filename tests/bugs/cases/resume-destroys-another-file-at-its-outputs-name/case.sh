# Class: lost-data
# Needs: plain use
# Promise: `output-file`: another file that is not empty is left alone, and resume halts. `no-data-loss`.
# Happens: A job is stopped. Its output is renamed, as by a rotation, and another process writes a new file of that name. resume >>out overwrites that file.
#   Its content is nowhere, there is no warning, and the status is 0. The same command does so too. An editor's save by rename loses its changes likewise, but
#   for what lies beyond the old length.
# Cause: crates/rollback/src/restore/given.rs:277 (is_same) takes whatever has the name for the job's file, and line 175 fills it in place. It is no
#   survivor, so nothing judges or spares it. Read; the outcome fits it.
# Fix: Compare the inode too. Refuse a file that is another and not empty, or set it aside, as is done when resume is given a terminal.
# Control: The old name: the other file has a new one.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'add 1000000000' print 'meet one' print
at one; stop
mv "$dir/out" "$dir/out.1"
name=$dir/out${CONTROL:+.2}
echo other >"$name"
pass one
"$ts" resume "$dir/job" >>"$name"; status=$?
grep -sqx other "$name" "$dir"/{,job/}tessellate-set-aside-* && holds "the other file is kept, and the status is $status"
bug "status $status, and the other file's content is nowhere"
