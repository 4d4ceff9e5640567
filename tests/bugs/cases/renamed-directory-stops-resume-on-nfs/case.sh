# Class: lost job
# Promise: docs/files-and-failures.md: names that the job touched return; docs/promises.md, `Finishes`.
# Shows: a directory holds a file that was deleted while open, which NFS keeps as .nfsXXXX. The program renames the directory, and a checkpoint is taken.
#   The launcher dies, and the hidden name goes with the file's last descriptor. `resume` halts with "restoring .../.nfsXXXX: it is missing".
#   NFS is imitated: the case makes and removes the hidden name itself. The kernel's real NFS 4.2 (Linux 6.12) does the same, for a file
#   that the program or another process deleted. If the checkpoint has the file's content, the name comes back for good instead, and `rmdir` fails.
# Control: it holds with CONTROL=1, where the directory holds no such name.
# Limit: 60
build move
hidden=.nfs0000000000a1b2c300000001
mkdir work
[ -n "${CONTROL:-}" ] || echo deleted >work/$hidden
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" -- "$dir/move" "$dir/end" >"$dir/out" &
within 20 test -d results && checkpoint || unsure "the job did not start"
kill -9 $!; wait $! 2>/dev/null
rm -f results/$hidden; touch "$dir/end"
"$ts" resume "$dir/job" >>"$dir/out" 2>"$dir/err" &
ends 30 $! || unsure "the job did not end"
cat "$dir/err"
[ $status = 125 ] && grep -q $hidden "$dir/err" && bug "resume halted for want of NFS's hidden name of a deleted file"
[ $status = 0 ] && [ "$(cat "$dir/out")" = done ] || unsure "status $status"
[ -z "$(ls -A results)" ] || bug "the hidden name came back as a file"
holds "the job finished"
