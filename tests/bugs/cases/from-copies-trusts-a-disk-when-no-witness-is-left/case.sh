# Class: lost data
# Promise: docs/promises.md, `ConfirmedIsKept`
# Shows: from-copies-trusts-a-rolled-back-disk, where the working directory can have no extended attribute, or is lost too.
# Cause: all that is left is then as it would be if node 0 had never been rolled back, and node 2 and the launcher had died with step 2 unconfirmed.
#   There docs/failures.md promises to go on, on the same bytes. No check can tell the two apart.
# Tried: witnesses in the user's state directory and on the working directory. Either stops it.
# Limit: 120
here=$here/../from-copies-trusts-a-rolled-back-disk HAS_NO_LANDMARK=1
. "$here/case.sh"
