# Class: lost-data
# Promise: `remove`: "Removing a copy of a job's directory leaves the job itself alone". `old-directory`.
# Happens: A stopped job's directory is copied, and the copy's seal is lost or emptied. From a login with another state directory, `remove` of the copy
#   deletes the original's checkpoint on the nodes, and `resume` goes on from it unasked.
# Control: The copy keeps its seal.
# Found by: a model that read the code while it mended related bugs
here=$lib/common build halves
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first out && checkpoint || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
on_copy() {
  rm -rf "$dir/backup"; cp -a "$dir/job" "$dir/backup"
  [ -n "${CONTROL:-}" ] || $harm "$dir/backup/seal"
  XDG_STATE_HOME=$dir/other-state timeout 30 "$ts" "$1" "$dir/backup" >/dev/null
}
for harm in rm "truncate -s 0"; do
  on_copy remove
  ! on_copy resume || bug "after $harm, the copy was resumed unasked"
done
timeout 40 "$ts" resume "$dir/job" >/dev/null || bug "after the copy was removed, the original's resume gives $?"
holds "the original went on"
