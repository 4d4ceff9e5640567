# A line appended to an inherited output was lost

**Showed.** Where no range can be collapsed, a file that the job had been given with `>>` was cut with `ftruncate`. A line that another process
appended between the last copy and that call was lost.

**Cause.** The lease was asked for on a description of our own, so the inherited one always stood in its way.

**Fix.** The lease is taken on the inherited description, with ours closed. If somebody else has the file open, the name gets a new inode. If the
launcher's parent would then go on writing to the old one, the job halts instead.
