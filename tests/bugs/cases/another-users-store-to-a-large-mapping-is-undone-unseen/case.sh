# Class: wrong answer
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts
# Shows: `another-users-store-is-undone-unseen`, where the job holds more than 8 MiB of the file.
# Control: that case.
here=$here/../another-users-store-is-undone-unseen size=16M
. "$here/case.sh"
