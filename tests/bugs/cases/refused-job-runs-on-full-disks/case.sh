# Class: broken promise
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: A job that is refused for its full disks must be refused again when the command is repeated.
# Limit: 120
. "$here/../job-outgrows-its-mirrors/disks.sh"
hosts full1 full2
for attempt in 1 2; do
  said=$("${run[@]}" -- mkdir started 2>&1) && bug "attempt $attempt ran on full disks"
  [[ $said = *--store*--job-dir-is-replicated* ]] || bug "attempt $attempt ended without the remedies: $said"
done
holds "full disks were refused"
