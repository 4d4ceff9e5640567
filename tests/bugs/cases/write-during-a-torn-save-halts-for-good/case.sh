# Class: lost-job
# Promise: `finishes`: a job survives the loss of a node.
# Happens: Another process writes a locked file of the job's while a checkpoint saves it, and stops. The job writes to it before the commit. A worker is killed, and the job must start afresh.
# Cause: A file that a checkpoint left out was copied before the job's next write only once that checkpoint had been committed.
# Limit: 150
needs perl
. "$here/turns.sh"
stored() { du -s --apparent-size "$dir/job" | cut -f 1; }
# It succeeds if the job has written between the cut and the commit, which a paused worker holds up.
set_up() {
  rm -rf ../signs/* ../began ../enough "$dir/job" "$dir/err"; seq 8000000 >db
  begin 'open db r+' lock 'put first' close 'meet one' 'open db r+' lock 'put again' close 'meet two'
  at one
  perl -e 'open my $db, "+<", "db"; until (-e "../enough") { sysseek $db, 1000000, 0; syswrite $db, $n++; mkdir "../began" }' & other=$!
  within 10 test -e ../began || unsure "nobody writes"
  paused=$(worker 1) before=$(stored)
  checkpoint & saving=$!
  until [ "$(stored)" -gt $((before + 6000)) ] || gone $saving; do :; done
  kill -STOP "$paused"; touch ../enough; wait $other
  { echo again; tail -c +7 db; } >../right
  pass one; within 4 has_said two && ! gone $saving; missed=$?
  kill -CONT "$paused"; wait $saving && [ $missed = 0 ] || { kill_launcher; return 1; }
  kill_worker; pass two; ends 40 $job || unsure "the job did not end"
  # Or else the other had no turn during the save.
  ! grep -q 'both the job and another' "$dir/err"
}
set_up || set_up || set_up || set_up || set_up || unsure "no write fell in a torn save: $(tail -n 1 "$dir/err")"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
cmp db ../right || bug "status 0, and the file is wrong"
holds "the job went on, and the other's writes stand"
