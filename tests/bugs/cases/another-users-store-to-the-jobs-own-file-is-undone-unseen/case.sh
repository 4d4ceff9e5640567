# Class: wrong answer
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts
# Shows: `another-users-store-is-undone-unseen`, where the file is the job's own, others may write it, and the job maps it for writing.
#   So a lease shows only the job itself.
# Control: that case.
here=$here/../another-users-store-is-undone-unseen size=16M owner=65534 ways='write write write'
. "$here/case.sh"
