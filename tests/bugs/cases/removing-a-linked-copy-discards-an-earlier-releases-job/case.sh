# Class: lost-data
# Needs: plain use
# Promise: `remove`: removing a copy of a job's directory leaves the job itself alone. `upgrade`: `remove` works on formats 1 to 3.
# Happens: 0.2.0 stops a job on standing nodes. Its directory is backed up by `cp -al`, and the original is then renamed. This release's `remove` of the BACKUP
#   empties the nodes' stores. `resume` of the original then says that the job "has already finished". So it goes without the rename, under another state
#   directory, and for formats 1 and 2. `resume` of such a copy needs no --trust-copy either. 0.2.0 had this bug; the fix does not reach its jobs.
# Cause: `seal::fits` (crates/store/src/seal.rs) accepts a seal from before format 4, which names no directory, in any copy of hard links. `Title::of_directory`
#   then has only the state directory's path to go by. Read, and the control fits.
# Fix: Let an old seal that has several links prove nothing to `remove`, unless the state directory names that very path.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested backups and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build halves
ts=$old start_daemons 2
"$old" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first out || unsure "the job did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
kill -9 "${daemons[@]}"; wait; start_daemon 0; start_daemon 1
cp -al "$dir/job" "$dir/backup" && mv "$dir/job" "$dir/kept" || unsure "no backup"
"$ts" remove "$dir/backup"
touch "$dir/gate"
timeout 80 "$ts" resume "$dir/kept" >/dev/null 2>"$dir/err"; status=$?
[ "$status $(xargs <out)" = "0 first half second half" ] || bug "the original gives $status: $(tail -n 1 "$dir/err")"
holds "the job outlived its copy"
