# Class: lost-data
# Needs: plain use
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside with a warning. docs/files-and-failures.md says so
#   of a file that the job made, too: "Only what others have appended is kept".
# Happens: A job writes a table, closes it and is stopped. Another step appends a row. The operator moves the job's directory, and goes on with
#   --trust-copy, as told. The row should stay or be set aside. It is cut off, with no copy and no warning, and the status is 0.
#   The same happens with --keep-new-files though the log is whole, and after --from-copies. It also happens with NO option, when the job's
#   directory holds the stores and shares a file system with the state directory (a home), and the table is on another (a scratch disk).
# Cause: `may_end_in_others_bytes` (crates/rollback/src/restore/patch.rs:82) keeps a grown file's end only if `knows_every_write` (:90) shows that it
#   is not the job's. In doubt it is destroyed, where doubt should keep it. Read, and each of the ways to make that false shows it.
# Fix: Set the end aside unless it is known to be the job's. By reading, `child_ran` (--rerun-children) has the same effect. See also the other users of
#   `knows_every_write`, such as `is_unwritten` (restore/given.rs:152).
# Control: CONTROL=1 goes on from the job's own directory, with no option, and has the table on that file system.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build tabulate
lost=
for way in trust-copy keep-new-files scratch-disk; do
  rm -rf "$dir/job" "$dir/gate"; mkdir "$dir/$way"; options=()
  [ $way != scratch-disk ] || [ -n "${CONTROL:-}" ] || mount -t tmpfs -o size=16m,mode=700 scratch "$dir/$way" || unsure "cannot mount"
  table=$dir/$way/table
  "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/tabulate" "$table" "$dir/gate" >/dev/null & job=$!
  within 20 grep -q row "$table" && checkpoint || unsure "no checkpoint"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  echo "another's row, $way" >>"$table"
  if [ -z "${CONTROL:-}" ]; then
    [ $way != trust-copy ] || { cp -a "$dir/job" "$dir/copy" && rm -r "$dir/job" && mv "$dir/copy" "$dir/job"; } || unsure "cannot copy"
    [ $way = scratch-disk ] || options=("--$way")
  fi
  touch "$dir/gate"
  timeout 40 "$ts" resume "$dir/job" "${options[@]}" >/dev/null; status=$?
  [ $status = 0 ] || [ $status = 125 ] || unsure "resume gave $status"
  grep -rqs "another's row, $way" "$dir/$way" "$dir/job" || lost+=" $way ($status)"
done
[ -z "$lost" ] || bug "another's row is nowhere after:$lost"
holds "the row was kept each time"
