# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `together`: with no checkpoint the program starts again, with its files as it found them.
# Happens: The program reads through the user's link `in`, and has `ln -sf` point it at the next sample. The launcher is killed. The same command, with
#   --rerun-children, leaves the command's link, so the second sample is read twice: status 0 with 4, where Linux gives 3. Not a regression.
# Cause: The job itself never changed that name, so restore/others.rs `may_be_unlogged_work` is not asked. Not confirmed.
# Fix: Refuse if a child has changed a link that the job had followed.
# Control: The launcher is not killed.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
echo 1 >s1; echo 2 >s2; ln -s s1 in
options=--rerun-children
begin "load in" "sh ln -sf s2 in" "meet a" "load in" print
at a
if [ -z "${CONTROL:-}" ]; then kill_launcher; pass a; run; else pass a; fi
finish
[ "$(cat "$dir/out")" = 3 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 3"
holds "the native answer"
