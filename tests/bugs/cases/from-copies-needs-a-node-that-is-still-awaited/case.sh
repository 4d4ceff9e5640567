# Class: lost-job
# Promise: what worked in 0.2.0 keeps working.
# Happens: as `from-copies-needs-a-node-that-was-lost-long-ago`, but the job is resumed with the lost node still among its hosts. `--from-copies` then needs
#   --trust-copy, which in 0.2.0 it did not.
# Control: it holds with WORD=--trust-copy.
BOTH=1
. "$here/../from-copies-needs-a-node-that-was-lost-long-ago/case.sh"
