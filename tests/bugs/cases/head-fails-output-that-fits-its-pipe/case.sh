# Class: broken promise
# Promise: the program's status is the job's.
# Shows: `tessellate run -- prog | head -1`, where the program writes 48 KB at once. That fits into the pipe, so natively the status is always 0. Here it was 141 whenever the
#   reader left between two parts of the release, which fails a script with `pipefail`.
# Seen: 3 of 3. Control: the native run (checked first, below).
# Limit: 90
build burst
build glance
"$dir/burst" | "$dir/glance"
[ "${PIPESTATUS[0]}" = 0 ] || unsure "it fails natively"
for attempt in 1 2 3 4 5 6; do
  "$ts" run --nodes 2 -- "$dir/burst" | "$dir/glance"
  status=${PIPESTATUS[0]}
  [ $status = 141 ] && bug "status 141, where natively it is 0"
  [ $status = 0 ] || unsure "status $status"
done
holds "the status is 0"
