# A small fixed mapping landed on a heap's free pages

**Showed.** A program mapped 1 MiB with `MAP_FIXED` in a segment that our allocator had begun to use. `malloc` later gave out the same memory, and the status was 0.

**Cause.** [The first fix](fixed-mapping-lands-on-the-heaps.md) took any span in such a segment for a block of the program's own. And it knew
the heaps only by the gap below them, which the program could fill.

**Fix.** Either end of the heaps now tells. The span must lie within one run that the segment's descriptors say is in use. Otherwise the job halts, and names `--no-allocator`.
A mapping that hits such a run by chance looks just like one that is meant to, so `fixed-mapping-lands-on-a-block` is open.

**Test.** `tests/bugs/cases/fixed-mapping-lands-on-free-pages`.

**Cost.** To map over a block of one's own, or to unmap it, reads up to 16,384 descriptors.
