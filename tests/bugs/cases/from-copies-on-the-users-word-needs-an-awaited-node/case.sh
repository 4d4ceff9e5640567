# Class: lost-job
# Promise: docs/failures.md: with --trust-copy, the one node that the job was down to is enough.
# Happens: as `from-copies-needs-a-node-that-was-lost-long-ago`, but the lost node is still among the job's hosts, and the option is given.
BOTH=1 WORD=--trust-copy
. "$here/../from-copies-needs-a-node-that-was-lost-long-ago/case.sh"
