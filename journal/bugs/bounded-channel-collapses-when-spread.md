# `bounded-channel-collapses-when-spread`

**Found by** a test of locks and sharing.

**Showed.** 200 threads send 20,000 small results through Rust's std::sync::mpsc::sync_channel(32) to one receiver. Natively that takes under 2 s on one core. With `--placement spread` on four nodes it passes about 320 a second. The default placement escapes by gathering the threads, which it cannot do for a heap that fits no node; that was not tried.

**Cause.** not known. In `stacks`, all senders are parked, and the receiver is in `lock_contended` of the channel's list of wakers.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/bounded-channel-collapses-when-spread`.
