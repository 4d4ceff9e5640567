# `vendors-kernel-is-judged-by-the-wrong-number`

**Found by** a model that checked what the code assumes of other software.

**Showed.** A job ran on nodes that were shown 5.15.200, which can lose a store. Every mended 6.1 was refused. No lost store was seen, for want of such a kernel.

**Cause.** The list of ranges lacked 5.15, and Ubuntu's `uname -r` says 5.15.0 for every build.

**Fix.** The ranges are from the stable trees' own logs: see [outside assumptions](../reviews/outside-assumptions.md). Ubuntu's signature gives the release. A number that ends in 0 stands for any release of its series.

**Cost.** RHEL 10 and other kernels that call themselves 6.12.0 or 5.15.0 need `TESSELLATE_TRUST_KERNELS=1`.

**Test.** `tests/bugs/cases/vendors-kernel-is-judged-by-the-wrong-number`.
