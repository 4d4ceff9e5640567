# line-appended-just-before-the-cut-is-lost

**Showed.** What another process appended between a rollback's last look at a file and its `ftruncate` was lost.

**Cause.** Linux has no call that cuts a file only if its length is unchanged.

**Fix.** The launcher holds a lease on the file from that look until the cut, so whoever opens it waits. None is granted while another has it open: see
`line-appended-by-holder-before-the-cut-is-lost`.

**Test.** `tests/bugs/cases/line-appended-just-before-the-cut-is-lost`.

**Cost.** Up to 20 ms for each such file that others keep open.
