# Class: lost job
# Promise: a job that fits is never out of memory
# Shows: as long-write-fills-writable-mapping, with all of the file written by one call.
# Control: the native run, which is checked first.
# Limit: 120
. "$here/../long-write-fills-writable-mapping/case.sh"
