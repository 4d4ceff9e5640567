# A short outage of etcd deposed a live launcher

**Showed.** etcd was away for 7 s. The standby heard from it first, and took the job.

**Cause.** The time for which the standby's own read was being retried counted as the launcher's silence.

**Fix.** The watch begins again after a slow read, unless the one before was slow too.

**Test.** `tests/bugs/cases/short-etcd-outage-deposes-live-launcher`.
