# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: after a checkpoint the job runs a child and makes a directory. Another process moves an older file into it, which the job moves out. A rollback deleted that file.
# Limit: 90
. "$here/steps.sh"
echo alpha >../old
[ "$(stat -c %W ../old)" != 0 ] || unsure "needs times of birth"
begin 'say one' 'await ../go' 'sh true' 'mkdir spool' 'await ../more' 'mv spool/a a' 'say two' 'await ../end'
within 30 test -d spool && mv ../old spool/a && touch ../more || unsure "no directory"
said two
rm ../more
kill_launcher
chmod 755 spool
"$ts" resume "$dir/job" --rerun-children >/dev/null & job=$!
within 30 sh -c '[ "$(stat -c %a spool)" = 700 ]' || unsure "it did not go on"
grep -rqx alpha . || bug "the other's file is gone"
holds "the other's file is kept"
