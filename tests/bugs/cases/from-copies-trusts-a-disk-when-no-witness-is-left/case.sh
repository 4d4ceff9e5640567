# Class: lost data
# Promise: docs/promises.md, `ConfirmedIsKept`
# Shows: from-copies-trusts-a-rolled-back-disk, where the working directory can have no extended attribute, or is lost too.
# Limit: 120
here=$here/../from-copies-trusts-a-rolled-back-disk HAS_NO_LANDMARK=1
. "$here/case.sh"
