# Class: wrong answer
# Promise: as on Linux, where `O_NONBLOCK` makes no difference to opening a file that nobody has leased
# Shows: one thread opens a file to write while others read it. Now and then the open failed with EAGAIN.
needs strace
build job
head -c 4M /dev/zero >data || unsure "cannot make the file"
"$ts" run --nodes 2 --placement spread -- "$dir/job" >"$dir/said" & job=$!
within 20 test -e begun || unsure "it did not start"
# Each lease now lasts long enough to be met.
strace -f -o /dev/null -P "$PWD/data" -e trace=fcntl -e inject=fcntl:delay_exit=20ms -p $job 2>"$dir/traced" &
within 20 grep -q attached "$dir/traced" || unsure "cannot trace the launcher"
touch go; ends 90 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(cat "$dir/said")"
holds "every open succeeded"
