# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`; `files`: files that the job renamed return to the checkpoint.
# Happens: After its checkpoint the job reads an order of 2 MiB, and moves it to served/. A cleaner empties served/, and the launcher is killed. `resume` halts, as the order is missing.
# Control: The order is small.
. "$here/turns.sh"
mkdir todo served; echo 1 >todo/1
[ -n "${CONTROL:-}" ] || truncate -s 2M todo/1
begin 'meet one' 'load todo/1' 'mv todo/1 served/1' 'meet two' print
save_at one; pass one; at two
rm served/1; kill_launcher
pass two; resume; ends 40 $job || unsure "the job did not end"
[ $status != 125 ] || bug "resume halted: $(tail -n 1 "$dir/err")"
[ $status = 0 ] || unsure "status $status"
[ "$(cat "$dir/out")" = 1 ] || bug "the sum is $(cat "$dir/out")"
holds "the job finished"
