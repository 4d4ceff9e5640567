# Class: lost data
# Promise: docs/files-and-failures.md: what others have added to a file that goes back is set aside, with a warning
# Shows: a script's lines share a log with the job. `resume --trust-copy` cuts the log back to the checkpoint, and is then refused, since an input has changed.
#   The offset is still beyond the cut, so the next write leaves NULs in place of the script's lines, and nothing says where those went. The same if it is refused later, for a lock.
# Control: once the cause is mended, it goes on (part of this case).
needs flock
tool='open F, "input"; <F>; open L, "lock"; flock L, 2; $| = 1; print "begun\n"; select undef, undef, undef, 0.01 until -e "../go"; print "ended\n"'
# try ERRORS SPOIL: standard error is a duplicate of that descriptor.
try() {
  rm -rf "$dir"/{job,go}; echo a >input; : >lock
  {
    echo "first line"
    "$ts" run --nodes 2 --job-dir "$dir/job" -- perl -e "$tool" 2>&"$1" 3>&- & job=$!
    within 30 grep -q begun log && kill $job && ends 30 $job
    echo "second line"; eval "$2"
    "$ts" resume "$dir/job" --trust-copy 2>&"$1" 3>&- 4<&-; refusal=$?
    echo "third line"
  } 3>"$dir/said" >log
  cat -v log
  [ "$status $refusal" = "143 125" ] || unsure "statuses $status and $refusal"
  zeroes=$(tr -cd '\0' <log | wc -c)
  [ $zeroes = 0 ] || bug "the refused resume turned $zeroes bytes of the log into NULs"
  mapfile -t kept < <(sed -n 's/.* is kept in //p' log "$dir/said")
  grep -q second log "${kept[@]}" || bug "the script's line is gone, and no warning says where"
}
for errors in 1 3; do
  try $errors 'echo b >input'
  try $errors 'exec 4<lock; flock 4'
  exec 4<&-
done
touch ../go
"$ts" resume "$dir/job" --trust-copy >>log && [ "$(grep -c 'begun\|ended' log)" = 2 ] || bug "the job did not go on"
holds "the log is text, and the script's lines are kept"
