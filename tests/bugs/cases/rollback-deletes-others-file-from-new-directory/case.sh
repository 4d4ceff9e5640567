# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: after a checkpoint the job makes or renames a directory, and another process puts files in it, which the job moves out, deletes or appends to.
#   A rollback deletes the first two, and leaves the job's line in the third, which so gets it twice.
# Limit: 120
. "$here/steps.sh"
begin 'say one' 'await ../go' 'mkdir spool' 'await ../more' 'mv spool/a a' 'rm spool/b' 'say two' 'await ../end'
within 30 test -d spool && echo alpha >spool/a && echo beta >spool/b && touch ../more || unsure "no directory"
said two
rm ../more
for round in 1 2; do
  kill_launcher
  chmod 755 spool
  "$ts" resume "$dir/job" >/dev/null 2>>"$dir/err" & job=$!
  within 30 sh -c '[ "$(stat -c %a spool)" = 700 ]' || bug "it did not go on: $(cat "$dir/err")"
  [ "$(grep -rh . . | sort | xargs)" = "alpha beta" ] || bug "of others' alpha and beta, these are left:" $(grep -rh . .)
done
kill_launcher

rm -r ./*; mkdir incoming
begin 'say one' 'await ../go' 'mv incoming work' 'await ../more' 'append work/a ours' 'mv work/b b' 'say two' 'await ../end'
within 30 test -d work && echo alpha >work/a && echo beta >work/b && touch ../more || unsure "no directory"
said two
kill_launcher
resume
[ "$status $(cat work/a b | xargs)" = "0 alpha ours beta" ] || bug "status $status, and the files have" $(cat work/a b)
holds "others' files are kept, and what the job did to them is undone"
