# Class: lost job
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts, and says so
# Shows: another process keeps cutting a file short and growing it again while the job saves its mapping of it. The launcher
#   dies of SIGBUS, or the job halts for want of room on a disk that has plenty.
# Control: the program may get SIGBUS, as it does natively, or the job may halt for the change.
build saver
for ((n = 1; n <= 4 || SECONDS < 20; n++)); do
  rm -f go started; truncate -s 0 table; truncate -s $((n % 2 ? 4096 : 64))K table
  "$ts" run --nodes 1 --cores-per-node 1 --checkpoint-every never -- "$dir/saver" table > >(cat >"$dir/out") 2> >(cat >"$dir/said") & job=$!
  within 60 test -e started || unsure "it did not start"
  "$dir/saver" table cut; touch go
  ends 60 $job || unsure "it did not end"
  [ $status != 125 ] || within 30 test -s "$dir/said"
  case $status:$(cat "$dir/said") in
    0:* | 125:*'another process has changed'*) ;;
    *) bug "status $status in trial $n: $(cat "$dir/said")" ;;
  esac
done
holds "each of $((n - 1)) jobs went on, or halted for the change"
