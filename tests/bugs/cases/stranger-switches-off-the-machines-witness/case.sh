# Class: security
# Promise: docs/failures.md: a state directory on the job's own file system is backed by one in /var/tmp
# Shows: rolled-back-file-system-leaves-new-names, after another user has taken the name /var/tmp/tessellate-state-UID. No witness is
#   kept, nothing is said, and the rollback goes unnoticed.
# Limit: 120
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
# That case mounts a /var/tmp of its own.
mount() { command mount "$@" && { [ "${*: -1}" != /var/tmp ] || install -d -o 61002 /var/tmp/tessellate-state-0; }; }
here=$here/../rolled-back-file-system-leaves-new-names
. "$here/case.sh"
