# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: Under a write delegation, `close` on NFS waits for no write. One fails later, and the closed file forgets that. The status is 0.
#   The mock is a failing ext4, whose `close` does not wait either. strace makes it give NFS's number, and another process's sync uses the news up.
# Found by: a model that checked what the code assumes of other software
# Limit: 150
. "$lib/common/failing-disk.sh"; needs strace
here=$here/../closed-file-forgets-a-write-error build writer
for pace in 1000h never; do
  mkdir "$dir/$pace" && cd "$dir/$pace" && failing_disk
  touch disk/out; sync -f disk
  strace -f -b execve -o trace -e trace=statfs,fstatfs -e inject=statfs,fstatfs:poke_exit=@arg2=6969 -P "$PWD/disk" -P "$PWD/disk/out" \
    "$ts" run --nodes 2 --job-dir job --checkpoint-every $pace -- "$dir/writer" &
  within 40 test -e waiting || unsure "the job did not start"
  grep -q NFS_SUPER_MAGIC trace || unsure "the disk did not pass for NFS"
  sync -f disk && unsure "no write failed"
  sync disk/out; sync disk/out # These use up what there is to tell.
  touch go
  ends 30 $! || unsure "the job did not end"
  [ $status = 125 ] || bug "status $status with checkpoints every $pace, and the output is not on the server"
done
holds "each job halted"
