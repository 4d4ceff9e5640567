# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `slurm`: the job goes on from its checkpoint, on any nodes.
# Happens: REGRESSION. The script is `echo "job $ID on $(hostname)" >run.log; tessellate run -- tool --log run.log`, and the tool only appends there. After a stop the
#   banner is a byte longer (node9, node10). The same command is refused, each time: the remedy, to move the file away, is undone by the script. cf150497 went on.
# Cause: rollback/src/restore/restaged.rs `regard_new_fronts`: `ensure!(now == len)`. Read; the control fits.
# Fix: If the job has never read the file nor asked its length, put its lines behind the new front, whatever the length.
# Control: The banner keeps its length.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
echo "started on node9" >run.log
begin "append run.log one" "meet a" "append run.log two"
at a; stop
node=node10; [ -z "${CONTROL:-}" ] || node=node8
echo "started on $node" >run.log
pass a; run; ends 40 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
[ "$(tail -n 2 run.log | xargs)" = "one two" ] || bug "the log has $(xargs <run.log)"
holds "it went on"
