# Class: lost-job
# Promise: `finishes`: a job survives the loss of a node.
# Happens: Another process writes a locked file of the job's while a checkpoint saves it, and stops. The job writes to it before the commit. A worker is killed, and the job must start afresh.
# Cause: A file that a checkpoint left out was copied before the job's next write only once that checkpoint had been committed.
# Limit: 150
needs perl
. "$here/turns.sh"
build hold -shared -fPIC
# The job writes between the save and the commit, which is held up. It fails if the other process had no turn during the save.
set_up() {
  rm -rf ../signs/* ../began ../enough "$dir/job" "$dir/err"; seq 8000000 >db
  HOLD=$dir/hold-commit LD_PRELOAD=$dir/hold begin 'open db r+' lock 'put first' close 'meet one' 'open db r+' lock 'put again' close 'meet two'
  at one
  perl -e 'open my $db, "+<", "db"; until (-e "../enough") { sysseek $db, 1000000, 0; syswrite $db, $n++; mkdir "../began" }' & other=$!
  within 10 test -e ../began || unsure "nobody writes"
  mkdir ../hold-commit
  checkpoint & saving=$!
  within 40 test -e ../hold-commit/held || unsure "no commit: $(tail -n 1 "$dir/err")"
  touch ../enough; wait $other
  { echo again; tail -c +7 db; } >../right
  pass one; at two
  mv ../hold-commit ../let-go; rm -r ../let-go
  wait $saving || unsure "no checkpoint: $(tail -n 1 "$dir/err")"
  kill_worker; pass two; ends 40 $job || unsure "the job did not end"
  ! grep -q 'both the job and another' "$dir/err"
}
set_up || set_up || set_up || set_up || set_up || unsure "no write fell in a torn save: $(tail -n 1 "$dir/err")"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
cmp db ../right || bug "status 0, and the file is wrong"
holds "the job went on, and the other's writes stand"
