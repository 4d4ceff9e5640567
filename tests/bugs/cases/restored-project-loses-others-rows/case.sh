# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside with a warning.
# Happens: A job appends to a shared results file, before and after its checkpoint, and its launcher is killed. Another process appends a row. The file then gets
#   a new inode with the same bytes, as when its disk is restored or migrated. `resume` should set that row aside. It is destroyed in silence, with status 0.
# Cause: `complete` (crates/rollback/src/restore/content.rs:252) takes a logged file whose inode is not found for another's (`is_anothers`), and for that very reason
#   spares none of it. Read, and the control confirms it. rollback-destroys-anothers-new-file-at-a-freed-name is akin, but here the job freed no name.
# Fix: Set aside whatever has the name, unless it is known to be the job's own.
# Control: CONTROL=1 leaves the file in its inode.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build steps
echo header >results
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "append results one" "await ../go" "append results two" "await ../end" >/dev/null & job=$!
within 20 grep -q one results && checkpoint || unsure "no checkpoint"
touch ../go; within 20 grep -q two results || unsure "the program did not go on"
kill -9 $job; wait $job
echo "another's row" >>results
[ -n "${CONTROL:-}" ] || { cp -a results "$dir/backup" && mv "$dir/backup" results; } || unsure "cannot restore the file"
touch ../end
timeout 60 "$ts" resume "$dir/job" >/dev/null; status=$?
[ $status = 0 ] || [ $status = 125 ] || unsure "resume gave $status"
grep -rqs "another's row" . "$dir/job" || bug "status $status, and another's row is nowhere"
holds "the row was kept"
