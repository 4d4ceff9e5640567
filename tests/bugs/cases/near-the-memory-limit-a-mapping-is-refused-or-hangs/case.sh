# Class: wrong-answer
# Promise: `as-linux`. compatibility: RLIMIT_AS and RLIMIT_DATA "are enforced once it lowers them"
# Happens: threads on three nodes map, move and unmap tables that together always fit their limit, while checkpoints are taken. A count finds
#   a table in its old place and in its new one, and refuses what Linux grants. Or a thread that has the turn for files waits for one that wants it.
# Control: the native run, which is checked first.
# Limit: 200
build job
[ "$("$dir/job" "$dir/job")" = 0 ] || unsure "it fails on Linux"
found=$(timeout 150 "$ts" run --nodes 3 --placement spread --checkpoint-every 200ms --job-dir "$dir/job.d" -- "$dir/job" "$dir/job")
case $?:$found in
  0:0) holds "all was granted" ;;
  0:*) bug "$found calls were refused" ;;
  124:*) bug "it hangs" ;;
esac
unsure "'$found'"
