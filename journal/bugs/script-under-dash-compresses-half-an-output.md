# `script-under-dash-compresses-half-an-output`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** A script for /bin/sh tests the status only to print a line, has a `$(date)`, and then runs `gzip out`. Its run is stopped. `out.gz` is made from 30 of 60 lines, and `out` is gone. bash is ended in time. ksh is not, though an earlier build ended it.

**Cause.** Not found. `gzip` may pass for a command that only the failure has led to.

**Fix.** It showed at fea5098a, and has held in 9 of 9 runs since. The likely cure is that of [`date-after-a-tested-status-frees-the-marker`](date-after-a-tested-status-frees-the-marker.md), whose script has the same shape. That was not confirmed by taking it out, and ksh was not tried again.

**Test.** `tests/bugs/cases/script-under-dash-compresses-half-an-output`.
