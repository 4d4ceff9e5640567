# Disks of the advised size held no checkpoint

**Showed.** With disks of six times a node's share, which `doctor` approved, every checkpoint failed.

**Cause.** The rule assumed an even heap. A heap fills the first nodes before it uses others, and each node saves to its own disk.

**Fix.** The rule is four times what one node can hold: its memory, or the heap if that is smaller. `doctor --heap` uses it, and too little room is a
fault. Checkpoints are still not placed by free space.

**Test.** `tests/bugs/cases/disks-of-the-advised-size-hold-no-checkpoint`, and `each_disk_must_hold_a_full_node_unless_the_heap_is_smaller`.

**Cost.** `doctor` refuses disks that it used to pass, or only warn of.
