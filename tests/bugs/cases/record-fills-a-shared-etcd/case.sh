# Class: lost-job
# Promise: docs/promises.md, `Finishes`.
# Happens: as `record-fills-etcd-in-the-end`, in an etcd that also has a key of somebody else's.
# Control: it holds with QUOTA=100000000.
# Limit: 900
SHARED=1
. "$here/../record-fills-etcd-in-the-end/case.sh"
