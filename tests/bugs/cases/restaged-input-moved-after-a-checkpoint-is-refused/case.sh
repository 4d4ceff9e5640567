# Class: lost-job
# Needs: an ordinary fault
# Promise: files-and-failures.md: if the script has staged again, with the same bytes, what the job had moved, the job goes on.
# Happens: A script copies its samples to todo/, and the program renames each into done/. The launcher is killed after a checkpoint and one more rename.
#   The script is given again, and copies the same bytes. It is refused, each time: "todo/a has changed since the job left it".
# Cause: `is_staged_again` in rollback/src/restore/inputs.rs compares only with a checkpoint's copy or a kept link. A file that was only renamed has neither,
#   though it is there under its new name, where `has_first_bytes` would look. Only read.
# Fix: Compare with the survivor too.
# Control: The checkpoint comes after the rename.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
mkdir todo "done"; echo 11 >todo/a
begin "meet a" "load todo/a" "mv todo/a done/a" "meet b" print
save_at a; pass a; at b
[ -z "${CONTROL:-}" ] || checkpoint || unsure "no checkpoint"
kill_launcher
pass b; echo 11 >todo/a; run
ends 40 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 11" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the job went on"
