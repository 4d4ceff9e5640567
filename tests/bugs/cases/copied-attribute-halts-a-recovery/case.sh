# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: the loss of any one machine ends in a finished job. halt: the job goes on once the cause is mended.
# Happens: A regression. Python's shutil.copy2 copies every extended attribute that it can list. The source has one that its file
#   system or server put there: here Samba's security.NTACL. A node is lost. 0.2.0 finishes. Now the job halts, `resume` is refused,
#   and all its work is lost. Yet the copies are the job's own new files, which the rollback would delete.
#   system.nfs4_acl on NFS 4 and lustre.lov on Lustre should do the same, with no root. Those were not run.
# Cause: crates/rollback/src/tracker/mod.rs:281 logs any name that crates/hostfs/src/attributes.rs:82 does not know as irreversible.
#   Confirmed. By reading, it does so even if the call then fails with EPERM, or sets the value that is there.
# Fix: Log nothing for a file made since the checkpoint. For others, log the old value if it can be read, and compare at the restore.
# Control: The source has no such attribute.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
needs_root
cd "$dir" && mkdir copies && echo text >template || unsure "no files"
[ -n "${CONTROL:-}" ] ||
  python3 -c 'import os; os.setxattr("template", "security.NTACL", b"list")' ||
  unsure "cannot label a file"
start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- /usr/bin/python3 "$here/guest.py" >out 2> >(tee err >&2) &
job=$!
within 30 test -e copies/10 || unsure "the program did not get going"
within 10 worker 2 || unsure "no worker"
kill -9 "${daemons[2]}" "$(worker 2)"
[ ! -e copies/149 ] || unsure "it had finished"
ends 60 $job || unsure "it did not end"
[ "$status:$(cat out)" = 0:150 ] && holds "it finished"
within 2 grep -q security.NTACL err || unsure "it failed in another way: $status"
timeout 30 "$ts" resume "$dir/job" >>out
bug "the loss of a node halted the job, and resume gave $?"
