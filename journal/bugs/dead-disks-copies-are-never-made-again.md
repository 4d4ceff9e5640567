# A dead disk's copies were never made again

**Showed.** The loss of a neighbour, minutes after a disk had died, lost a confirmed checkpoint.

**Cause.** The inspection that remakes lost copies gave up when any store answered with an error.

**Fix.** It leaves that store out, and remakes its copies on the others.
