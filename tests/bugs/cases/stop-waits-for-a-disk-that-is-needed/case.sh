# Class: hang
# Promise: docs/launching.md: a stop does without its checkpoint once a disk that cannot be left out has stood still for 34 s
# Shows: stop-waits-for-a-stuck-disk on two nodes, where the stuck store cannot be left out.
# Limit: 200
here=$here/../stop-waits-for-a-stuck-disk; export NODES=2
. "$here/case.sh"
