# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input` and `same-command`: a job never goes on with other input, and one with no checkpoint starts afresh.
# Happens: A script's filter writes `hits`, which the program reads and removes. The launcher is killed before any checkpoint. The script is given
#   again, and its filter now finds nothing. Linux gives 0. The old `hits` comes back in place of the empty one, and the job gives 11 with status 0.
#   So it is if the program edits, replaces or renames its input, and for an edit also after an orderly stop. No file is appended to, as in the known issue.
# Cause: Any empty file is taken for the job's own: restore/removal.rs:69 ("A shell's `>` has made it"), and restore/restaged.rs:40. Read only.
# Fix: Take an empty file for the job's only if the launcher was given it, or the log has the job about to make that name. Otherwise keep it, or refuse.
# Control: The filter finds one line, a zero.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
echo 11 >hits
begin "load hits" "rm hits" "meet a" print
at a; kill_launcher
if [ -z "${CONTROL:-}" ]; then : >hits; else echo 0 >hits; fi
pass a; run; finish
[ "$(cat "$dir/out")" = 0 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 0"
holds "the native answer"
