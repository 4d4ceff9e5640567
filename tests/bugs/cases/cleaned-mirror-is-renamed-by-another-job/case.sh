# Class: lost job
# Promise: docs/promises.md, promise 5: "Committed means stored on two machines."
# Shows: as cleaned-mirror-holds-no-usable-copy, but another job of the user's starts on the nodes between the cleaning and the next commit.
# Cause: that job's daemon makes up a new identity for the mirror. The first job goes on under the old one, which no later daemon has (crates/store/src/server.rs).
# Tried: nothing. To write the old identity back would do the same to the other job. Each job needs an identity of its own in a mirror.
# Limit: 120
meanwhile() { "$ts" run "${nodes[@]}" --job-dir "$dir/other" -- true || unsure "the other job did not run"; }
. "$here/../cleaned-mirror-holds-no-usable-copy/case.sh"
