# Class: wrong answer
# Promise: as on Linux, where `O_NONBLOCK` makes no difference to opening a file that nobody has leased
# Shows: one thread opens a file to write while others read it. Now and then the open failed with EAGAIN.
needs strace
# Where a file's times cannot tell of a store, as on tmpfs, no lease is taken.
case $(stat -f -c %T .) in ext2/ext3 | xfs | btrfs | f2fs) ;; *) unsure "this file system is not probed with leases" ;; esac
build job
head -c 4M /dev/zero >data || unsure "cannot make the file"
"$ts" run --nodes 2 --placement spread -- "$dir/job" >"$dir/said" & job=$!
within 20 test -e begun || unsure "it did not start"
# Each lease now lasts long enough to be met.
strace -f -o "$dir/calls" -P "$PWD/data" -e trace=fcntl -e inject=fcntl:delay_exit=20ms -p $job 2>"$dir/traced" &
within 20 grep -q attached "$dir/traced" || unsure "cannot trace the launcher"
touch go; ends 90 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(cat "$dir/said")"
grep -q F_SETLEASE "$dir/calls" || unsure "no lease was taken"
holds "every open succeeded"
