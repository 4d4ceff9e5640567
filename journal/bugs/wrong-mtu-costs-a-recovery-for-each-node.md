# `wrong-mtu-costs-a-recovery-for-each-node`

**Found by** a review of how a recovery picks its members.

**Showed.** A rack's uplink drops large packets in silence. After four attempts the job had not found the six nodes of that rack.

**Cause.** The probes were small, and passed. So each attempt taught the job only the one pair that had complained.

**Fix.** The next epoch is chosen after [one sounding of all links](../failures/sounding-the-links.md). One attempt is enough.

**Test.** `tests/bugs/cases/wrong-mtu-costs-a-recovery-for-each-node`.
