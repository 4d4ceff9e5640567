# A stale NFS name made a rollback delete a file

**Showed.** A file that another machine had just made was opened with `O_CREAT`. A rollback deleted it.

**Cause.** The name was logged as absent from the client's cache. The creation then failed, but the record stood.

**Fix.** The directory is revalidated before a name is first logged as absent, and the record is taken back if the call fails.

**Test.** `tests/bugs/cases/stale-nfs-name-makes-rollback-delete-a-file`.

**Cost.** One more request to the server for each new name, and a sync when making one fails.
