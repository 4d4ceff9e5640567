# `store-to-a-large-mapping-never-reaches-a-poller`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job and another process map one file of 1 MiB, shared. The job sets a flag and polls for the answer. The other never sees the flag, so both wait for ever, with no warning.

**Cause.** A mapping of over 256 KiB is a copy (crates/origin/src/files/mapped/direct.rs). Its stores are saved only at a call that could tell of them, and `nanosleep` is none. Read; the control is a direct mapping.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/store-to-a-large-mapping-never-reaches-a-poller`.
