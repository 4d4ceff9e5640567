# `adoption-drops-a-mappings-lock`

**Found by** a review of [what an earlier fix left](first-unmapping-drops-a-mappings-lock.md).

**Showed.** Only a mapping holds a process's `flock`. After its adoption another process gets the lock.

**Cause.** Only descriptors can be taken from a process. To take the lock again would leave a gap.

**Fix.** The adoption is refused, if `/proc/locks` gives the process a `flock` on a file that it maps, and none of its descriptors has one there.

**Cost.** That refusal. Linux names no holder for a lock by `F_OFD_SETLK`, so such a one still goes if only a mapping holds it.

**Test.** `tests/bugs/cases/adoption-drops-a-mappings-lock`.
