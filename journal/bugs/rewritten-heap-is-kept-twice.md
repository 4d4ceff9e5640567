# A rewritten heap was kept twice

**Showed.** If a program rewrote nearly all of its heap, each copy of a committed checkpoint took twice its size, and three times while the next was written. Disks of the advised size then held no third checkpoint.
The worst case was four times for each copy, where the documents say three.

**Cause.** A segment that is mostly dead is given up, and its live pages are saved again. But that was judged as of the last checkpoint, and not of the one being made. So one unchanged extent kept a whole segment for another round.

**Fix.** It is judged at the cut, when it is known what has changed.

**Test.** `tests/bugs/cases/rewritten-heap-is-kept-twice`.

**Cost.** One more pass over a node's extents in the pause. The same pages are saved again as before, one checkpoint sooner.
