# Class: wrong answer
# Promise: docs/children.md: if another process changes a page that the job holds, the job halts
# Shows: `another-users-store-is-undone-unseen`, where the word comes by a plain file that the job has open and polls by `read`.
# Control: that case.
here=$here/../another-users-store-is-undone-unseen make_news=touch
. "$here/case.sh"
