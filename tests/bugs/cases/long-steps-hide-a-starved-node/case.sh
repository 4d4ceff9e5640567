# Class: broken-promise
# Promise: `slow-node`: one that is starved of its CPU is named and drained.
# Happens: as `spinners-hide-a-starved-node`, but the threads meet only about twice a second. Once the node is starved it moves few pages, and is never named.
# Cause: a node that moves no pages is taken to be in nobody's way.
# Limit: 500
WORK=400000000
. "$here/../spinners-hide-a-starved-node/case.sh"
