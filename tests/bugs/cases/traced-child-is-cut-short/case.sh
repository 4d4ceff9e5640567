# Class: wrong answer
# Promise: docs/children.md: a child runs "as an ordinary process of the launching machine"
# Shows: A child is traced, so a signal that it ignores wakes it. Its write to a full pipe is cut short, and its `epoll_wait` fails.
. "$lib/twice/lib.sh"
build calls
STEPS="run $dir/calls" "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/steps" >out || unsure "the job failed"
[ "$(cat out)" = "$("$dir/calls")" ] || bug "the child says: $(cat out)"
holds "the child's calls were whole"
