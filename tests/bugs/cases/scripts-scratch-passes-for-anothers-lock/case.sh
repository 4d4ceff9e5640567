# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`: the same command goes on from the last checkpoint.
# Happens: REGRESSION. A script does `mkdir -p tmp`. Its program clears that by `system("rm -rf tmp")`, makes it anew, and removes it after a checkpoint.
#   The launcher is killed. The script went on before. Now it is refused each time: "the job had tmp ... as one has a lock".
# Cause: rollback/src/tracker/renaming.rs, `note_if_cleared`, hears only of the program's own removals, so `may_be_scripts` in restore/turns.rs is false. Only read.
# Fix: Note a child's removals in `cleared` too.
# Control: The program removes it itself.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes holds.
. "$here/turns.sh"
clear='sh rm -rf tmp'; [ -z "${CONTROL:-}" ] || clear='rmdir tmp'
mkdir -p tmp; begin "$clear" 'mkdir tmp' 'meet one' 'rmdir tmp' 'meet two'
save_at one; pass one; at two; kill_launcher
pass two; mkdir -p tmp; run
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ ! -e tmp ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "it went on"
