# Class: wrong answer
# Promise: the brief, promise 5: "It never mixes pre- and post-crash" state
# Shows: rollback-is-unnoticed-on-another-machine, where the working directory can have no extended attribute, as on NFS 3.
# Cause: no witness is left, and a new name cannot be told from one that the user made during the stop.
# Tried: witnesses in /var/tmp and on the working directory. A file beside the output would do, but programs list, pack and remove their directories.
# Limit: 120
export here=$here/../rollback-is-unnoticed-on-another-machine HAS_NO_LANDMARK=1
. "$here/case.sh"
