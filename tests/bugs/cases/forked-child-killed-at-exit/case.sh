# Class: lost data
# Promise: as on Linux, where a child outlives its parent
# Shows: the program hands its result to a forked child through a pipe, and returns without waiting. The child works for longer than an idle one is
#   waited for, and then writes the file. It was killed at the program's end, and the status was 0.
# Seen: at 13fc655.
# Limit: 90
build job
timeout 60 "$ts" run -n 2 -- "$dir/job"; status=$?
[ "$status $(cat result)" = "3 sum 500500 orphan 1" ] && holds "the child finished"
bug "status $status, and the result is '$(cat result)'"
