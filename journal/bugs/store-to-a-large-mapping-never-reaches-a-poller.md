# `store-to-a-large-mapping-never-reaches-a-poller`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job and another process map one file of 1 MiB, shared. The job sets a flag and polls for the answer. The other never sees the flag, so both wait for ever, with no warning.

**Cause.** A mapping of over 256 KiB is a copy (crates/origin/src/files/mapped/direct.rs). Its stores are saved only at a call that could tell of them, and `nanosleep` is none. Read; the control is a direct mapping.

**Fix.** Every 2 s the stores are saved, if another process has the file mapped or the job holds at most 8 MiB of such pages. To save alone was not enough: the answer then changed a page that the job held, and it halted. So a file of which the job holds little, and to which another can store, becomes direct.

**Test.** `tests/bugs/cases/store-to-a-large-mapping-never-reaches-a-poller`.

**Cost.** [Once the other has answered](idle-holder-makes-a-large-mapping-crawl.md), such a mapping is slow for as long as the other process has it. One that polls by `read`, while the job holds more, still waits for the job's next call.
