# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: after a checkpoint the job runs a child and makes a directory. Another process writes a file in it, which the job moves out. A rollback deletes that file.
# Limit: 90
. "$here/steps.sh"
begin 'say one' 'await ../go' 'sh true' 'mkdir spool' 'await ../more' 'mv spool/a a' 'say two' 'await ../end'
within 30 test -d spool && echo alpha >spool/a && touch ../more || unsure "no directory"
said two
rm ../more
kill_launcher
chmod 755 spool
"$ts" resume "$dir/job" --rerun-children >/dev/null & job=$!
within 30 sh -c '[ "$(stat -c %a spool)" = 700 ]' || unsure "it did not go on"
grep -rqx alpha . || bug "the other's file is gone"

# Now it could be the child's.
kill_launcher; mkdir ../again; cd ../again
begin 'say one' 'await ../go' 'mkdir spool' 'sh true' 'await ../more' 'mv spool/a a' 'say two' 'await ../end'
within 30 test -d spool && echo beta >spool/a && touch ../more || unsure "no directory"
said two
rm ../more
kill_launcher
chmod 755 spool
"$ts" resume "$dir/job" --rerun-children >/dev/null & job=$!
within 30 sh -c '[ "$(stat -c %a spool)" = 700 ]' || unsure "it did not go on"
grep -qx beta "$dir"/job/tessellate-set-aside-* && [ "$(ls -A)" = spool ] || bug "it is not in the job's directory"
holds "the other's file is kept"
