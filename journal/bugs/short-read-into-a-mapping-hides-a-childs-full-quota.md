# `short-read-into-a-mapping-hides-a-childs-full-quota`

**Found by** a model that wrote none of the code, trying [the rule for a child's room](child-that-clears-up-hides-its-full-quota.md).

**Showed.** A child filled a mapping of its output by one `read`, or by `readv`. A checkpoint had the room, the call came short or failed, and the job gave 0.

**Cause.** Only `EFAULT` from `read`, at the start of its buffer, was known. The author had thought of the short read, and passed it over as too rare.

**Fix.** Any `EFAULT` counts against every file that the process has mapped in a way that may need a block. A short read into such a mapping counts at once if its source is a file with bytes left.
From a stream it counts if the process ends without reading that again. Reads are looked at only once a writable file has been mapped shared.

**Test.** `tests/bugs/cases/short-read-into-a-mapping-hides-a-childs-full-quota`.
