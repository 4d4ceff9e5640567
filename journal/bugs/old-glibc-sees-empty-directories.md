# An old glibc saw empty directories

**Showed.** With glibc 2.17, `readdir` and `glob` found nothing, `_SC_NPROCESSORS_CONF` was 0, and the status was 0.

**Cause.** `getdents` was refused, and `readdir` takes a failure for the directory's end.

**Fix.** It is supported, with [the other calls whose refusal a C library hides](../linux/old-c-libraries.md).

**Test.** This case, and the guest `old_libc.c`.
