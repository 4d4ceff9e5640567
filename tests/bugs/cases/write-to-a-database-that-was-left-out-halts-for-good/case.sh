# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives the loss of a node.
# Happens: Another process keeps writing a locked file of the job's while a checkpoint saves it, and then stops. The job writes to it again. A worker is killed, and the job must start afresh.
# Cause: The checkpoint did without the file, and nothing kept its content before the job's next write.
# Control: The other process.
# Found by: a model that read the code
needs perl
. "$here/turns.sh"
seq 3000000 >db
begin 'open db r+' lock 'put first' close 'meet one' 'open db r+' lock 'put again' close 'meet two'
at one
if [ -z "${CONTROL:-}" ]; then
  perl -e 'open my $db, "+<", "db"; until (-e "../enough") { sysseek $db, 1000000, 0; syswrite $db, $n++; mkdir "../began" }' & other=$!
  within 10 test -e ../began || unsure "nobody writes"
fi
save_at one
touch ../enough; [ -n "${CONTROL:-}" ] || wait $other
{ echo again; tail -c +7 db; } >../right
pass one; at two
kill_worker
pass two; ends 40 $job || unsure "the job did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
cmp db ../right || bug "status 0, and the file is wrong"
holds "the job went on, and the other's writes stand"
