# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: "With no checkpoint, the files are undone and it starts afresh". `together`: with its files as it found them.
# Happens: `in/` holds the user's two inputs, and the script adds one file by `mkdir -p in; echo >in/settings`. The tool renames `in` to `work`, and its launcher is killed
#   before the first checkpoint. The script is given again. The fresh start sets both of the user's inputs aside, and gives 0 with the answer for `settings` alone.
#   The build before 44abff08 kept those two, and dropped `settings`.
# Cause: rollback/src/restore/restaged.rs, `leave_restaged_directories`, takes any new directory that is not empty for the whole input. Read, and the control fits.
# Fix: Refuse the command if the new directory lacks a name that the old one had.
# Control: The script prepares only once.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/turns.sh"
mkdir in; echo 1 >in/a; echo 2 >in/b
prepare() { mkdir -p in; echo 5 >in/settings; }
prepare
begin "mv in work" "meet a" "count work" print
at a; kill_launcher
[ -n "${CONTROL:-}" ] || prepare
pass a; run; finish
[ "$(cat "$dir/out")" = 3 ] || bug "status 0 with $(cat "$dir/out") inputs, and natively 3"
holds "the native answer"
