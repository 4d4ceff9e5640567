# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: "With no checkpoint, the files are undone and it starts afresh". `together`: with its files as it found them.
# Happens: REGRESSION since 10ef0cda; cf150497 has it too. The script stages `in/`, and the tool renames that to `work/` and sums what is there. Its launcher is killed
#   before the first checkpoint. The script stages the SAME bytes again. The fresh start sets aside BOTH versions of each file, so the program begins with an empty
#   `in/`, and gives 0 with the answer for no input. So it is with a new sample. (If the rename came after a checkpoint, the same bytes are refused; 10ef0cda went on.)
# Cause: rollback/src/restore/others.rs `leave_names_to_others` leaves `in/a` to the script and gives up the old file. Then directories.rs moves the script's `in`
#   out of the way, with that file, to bring the old directory back. Only read, and from the warnings.
# Fix: For a fresh start, leave the script's directory in place as its files are left, or else leave no name below a directory that is in the way.
# Control: The script stages only once.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
. "$here/turns.sh"
stage() { mkdir -p in; echo 1 >in/a; echo 2 >in/b; }
stage
begin "mv in work" "meet a" "count work" print
at a; kill_launcher
[ -n "${CONTROL:-}" ] || stage
pass a; run; finish
[ "$(cat "$dir/out")" = 2 ] || bug "status 0 with $(cat "$dir/out") inputs, and natively 2"
holds "the native answer"
