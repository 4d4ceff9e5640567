# `two-leases-get-the-launcher-signalled`

**Found by** a model that read the kernel's source.

**Showed.** Eight threads make calls beside a mapped file on tmpfs, while another process opens that to write. SIGIO ended the job within a second.

**Cause.** Each probe names a deaf thread as its description's owner, and takes a lease. The end of one lease clears the owner. A second probe that then takes its lease gets the whole process as the owner.

**Fix.** One lease is asked for at a time, in crates/sys/src/lease.rs.

**Cost.** Probes queue for three system calls.

**Test.** `tests/bugs/cases/two-leases-get-the-launcher-signalled`.
