# Class: lost job
# Promise: docs/promises.md, promise 5: "Committed means stored on two machines."
# Shows: as cleaned-mirror-holds-no-usable-copy, but another job of the user's starts on the nodes between the cleaning and the next commit.
# Limit: 120
meanwhile() { "$ts" run "${nodes[@]}" --job-dir "$dir/other" -- true || unsure "the other job did not run"; }
. "$here/../cleaned-mirror-holds-no-usable-copy/case.sh"
