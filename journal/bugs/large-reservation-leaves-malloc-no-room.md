# A large reservation left `malloc` no room

**Showed.** After a program had reserved 9 TiB of addresses, every `malloc` returned null.

**Cause.** The allocator mapped its 8 TiB at the first call, in the same 16 TiB that all very large mappings come from.

**Fix.** It maps them as it is loaded, at 6 TiB, where no mapping is put unasked. So the reservation and `malloc` both succeed, in either
order.

**Test.** `tests/bugs/cases/large-reservation-leaves-malloc-no-room`.

**Cost.** The heaps have moved, to between 6 and 14 TiB. A program that never calls `malloc` has that mapping too.
