# The name of a record in etcd was lost with the power

**Showed.** `resume` halted on an empty `record-location`.

**Cause.** The file was written in place, and never synced.

**Fix.** It is written as a draft, synced and renamed, and its directory is synced.

**Test.** `tests/bugs/cases/etcd-pointer-lost-with-power`.
