# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`, `same-command`: no job goes on with other input than the command has now.
# Happens: REGRESSION. The tool renames a draft over its input, and runs any command, here `true`. Its launcher is killed before the first checkpoint. The script
#   copies a NEW sample to that name, and the same command starts afresh. The new sample is set aside, the OLD one comes back, and its answer is given with 0.
#   cf150497 gave the new sample's answer. So does this release if no child has run, or if the script removes the name first.
# Cause: rollback/src/restore/others.rs `may_be_childs`: `touched && child_ran && has_met`, though the traced child never came near that file. Read; the control fits.
# Fix: Ask `changed_by_children`, and whether a child inherited the file or was untraced. In doubt, refuse as `refuse_doubtful_input` does.
# Control: No child is run.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
options=--rerun-children child="sh true"
[ -z "${CONTROL:-}" ] || child="add 0"
seq 10 >in
begin "load in" print "write draft 1" "mv draft in" "$child" "meet a"
at a; kill_launcher
seq 100 >in
pass a; run; finish
[ "$(cat "$dir/out")" = 5050 ] || bug "status 0 with $(cat "$dir/out"), and natively 5050"
holds "the new sample's answer"
