# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: rollback-after-a-child-deletes-older-file, before the job's first checkpoint.
# Limit: 90
build steps
echo alpha >../old
[ "$(stat -c %W ../old)" != 0 ] || unsure "needs times of birth"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h --rerun-children -- "$dir/steps" \
  'sh true' 'mkdir spool' 'await ../more' 'mv spool/a a' 'say two' 'await ../end' >/dev/null 2>"$dir/err" & job=$!
within 30 test -d spool && mv ../old spool/a && touch ../more || unsure "no directory"
within 30 grep -qx two "$dir/err" || unsure "the program did not move the file"
rm ../more
kill -9 $job; wait $job
chmod 755 spool
"$ts" resume "$dir/job" --rerun-children >/dev/null &
within 30 sh -c '[ "$(stat -c %a spool)" = 700 ]' || unsure "it did not go on"
grep -rqx alpha . || bug "the other's file is gone"
holds "the other's file is kept"
