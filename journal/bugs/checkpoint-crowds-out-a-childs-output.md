# A checkpoint left no room for a child's output

**Showed.** A child's write failed beside a committed checkpoint. Nobody checked its status, so the job gave 0 with its output cut short.

**Cause.** A child's writes go straight to the kernel, so we never saw them fail.

**Fix.** While children run, `files/crowding.rs` watches the free space of each file system that the job uses and that holds what we keep. The job halts if one fills,
if it is full when a child ends, or if it was nearly full and the child has written as much as was free. The last is for a child that clears up after its failure.
A quota is left to [a later rule](child-that-clears-up-hides-its-full-quota.md). All this comes before the parent hears of the child's end.

**Test.** `tests/bugs/cases/checkpoint-crowds-out-a-childs-output`.

**Cost.** A job can halt though its child wrote elsewhere, if such a disk has under 1 MiB left, or under 160 MiB and less than the child has written to anything.
That is so only if a child has written something there, or [was not followed](child-halts-for-a-disk-it-never-uses.md).
