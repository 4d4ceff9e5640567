# `one-way-cuts-cost-a-recovery-each`

**Found by** a review of how a recovery picks its members.

**Showed.** Six nodes of 18 each drop all that comes from two others. After four attempts the job had not found them all.

**Cause.** Only the two nodes of a complaint were asked whom they could reach.

**Fix.** The next epoch is chosen after [one sounding of all links](../failures/sounding-the-links.md). One attempt is enough.

**Test.** `tests/bugs/cases/one-way-cuts-cost-a-recovery-each`.
