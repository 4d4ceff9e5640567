# `regrown-shared-memory-is-zeroes`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** mremap shrinks a shared anonymous mapping, and grows it again. On Linux the memory outlives the view, and has its stores. Here it is zeroes, with status 0.

**Cause.** crates/linux/src/memory/remap.rs `mremap` unmaps the tail, which discards it, and `grow_in_place` and `relocate` map fresh zeroes. Only read.

**Fix.** To grow a shared mapping that has no file is refused, by name, with `ENOMEM`.

**Cost.** That also fails where the program would never have touched the new part.

**Test.** `tests/bugs/cases/regrown-shared-memory-is-zeroes`.
