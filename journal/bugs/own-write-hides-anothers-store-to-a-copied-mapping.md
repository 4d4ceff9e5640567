# The job's own write hides another's store to a copied mapping

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** One thread adds to a counter in a mapped file of 1 MiB, while another keeps calling `pwrite` on that page. Another process adds once. The job should halt, but can give status 0, and that addition is lost.

**Cause.** By reading, there are two windows. The save after the job's own write merges the two sides' bytes (`Baselines::changes`). And every save compares the page and then writes it, in two steps (`write_mapped`).

**Open.** A halt in place of the merge would close only the first. The second needs saves that exchange each word atomically, through a real mapping.

**Test.** `tests/bugs/cases/own-write-hides-anothers-store-to-a-copied-mapping`.
