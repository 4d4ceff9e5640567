# Class: lost data
# Promise: docs/promises.md, `ConfirmedIsKept`
# Shows: from-copies-trusts-a-rolled-back-disk, where the user's state directory is not lost with the job's.
# Limit: 120
here=$here/../from-copies-trusts-a-rolled-back-disk KEEPS_STATE=1 HAS_NO_LANDMARK=1
. "$here/case.sh"
