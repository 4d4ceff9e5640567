# Class: lost data
# Promise: as on Linux, where a store to a shared mapping is in the file at once
# Shows: a thread sees another's `pwrite` in a shared mapping, and stores over it. If it stores the old bytes, the file keeps the written ones, and the status
#   is 0. If only some are the old ones, the job halts and blames another process, though there is none.
# Seen: at a41f385, in half of the rounds. Control: the native run, which is checked first, and 13fc655.
# Limit: 240
build job
for step in 0 1; do
  [ "$("$dir/job" $step)" = "0 answers lost" ] || unsure "it fails natively"
  found=$("$ts" run --nodes 2 -- "$dir/job" $step)
  found=$?:$found
  [ "$found" = "0:0 answers lost" ] || bug "the status and the output are '$found'"
done
holds "every answer is in the file"
