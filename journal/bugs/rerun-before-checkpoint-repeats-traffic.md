# Starting afresh repeated traffic

**Showed.** A launcher was killed before the first checkpoint, and the same command added a row at a server for the second time, with status 0.

**Cause.** `start_afresh` discarded the log's `Traffic` records unread.

**Fix.** Starting afresh is refused if the log tells of traffic, unless `--reset-connections` is given.

**Test.** `tests/bugs/cases/rerun-before-checkpoint-repeats-traffic`.

**Cost.** It is a halt, as `TrafficStands` promises: what a peer has heard cannot be taken back.
