# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it asks for the answer to things as they are now, or is refused.
# Happens: A script does `rm -rf work; mkdir work`, and copies its samples there. The program removes each that it has read. The launcher is killed before any
#   checkpoint. The script is given again without that sample. The job "starts afresh", puts it back in the new directory, and counts it, with status 0.
#   So it is after an orderly stop, and if the program edits its samples.
# Cause: A name that is absent counts as the job left it, though its directory is another inode, made after the log's last entry.
#   `leave_restaged_directories` in rollback/src/restore/restaged.rs regards only directories that the job has moved. Only read.
# Fix: At a fresh start, put no input back into a directory that has been made anew and filled. With a checkpoint, refuse if such a one lacks an input that the job had used up.
# Control: The program leaves its samples.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
stage() { rm -rf work; mkdir work; for sample; do echo "$sample" >"work/$sample"; done; }
tidy='-rm work/100'; [ -z "${CONTROL:-}" ] || tidy='add 0'
stage 100 1
begin "-load work/100" "$tidy" "meet a" "load work/1" print
at a; kill_launcher
pass a; stage 1; run; finish
[ "$(cat "$dir/out")" = 1 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 1"
holds "the native answer"
