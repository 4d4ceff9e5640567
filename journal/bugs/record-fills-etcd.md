# The record filled etcd

**Showed.** With a large environment, etcd reached its quota within a night. No checkpoint committed, and the standby gave up.

**Cause.** The whole record was written about once a second, and etcd keeps every value. A standby ended on any error of its claim.

**Fix.** The job's command and environment go under a second key, in the same transaction, and only when they change. A standby tries again when the
record cannot be written. The rest is still rewritten, so etcd must compact in the end; that affects all of its users, and is for its owner to turn
on.

**Test.** `tests/bugs/cases/record-fills-etcd`, and `the_bulk_is_read_as_the_last_writer_had_it`.

**Cost.** A record in etcd has two keys: its own, and that with a zero byte and `bulk` appended.
