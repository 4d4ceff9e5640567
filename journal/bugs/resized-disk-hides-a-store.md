# A disk that changed its size hid a store

**Showed.** The program found no room beside a checkpoint, and was not halted.

**Cause.** A store's file system was known only by its size.

**Fix.** A store tells its machine, device and kind too: see `Disk::may_share_room`. Where pools and servers hide what is shared, it errs towards yes.

**Test.** `tests/bugs/cases/resized-disk-hides-a-store`.

**Cost.** The stores' inventory has changed. A program that fills one ZFS dataset, btrfs volume or export is halted if a checkpoint is on another of that kind.
