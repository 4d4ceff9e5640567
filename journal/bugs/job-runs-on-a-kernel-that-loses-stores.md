# `job-runs-on-a-kernel-that-loses-stores`

**Found by** a model that read the project's records.

**Showed.** `run` accepts a kernel that can skip a flush of the TLB (CVE-2025-37964). A core could then store to a page that has been copied. No lost store was seen, for want of such a kernel.

**Cause.** Only `doctor` looked at the version, and it only warned.

**Fix.** Each worker reports whether its version is one of those, and no epoch starts with such a node. `TESSELLATE_TRUST_KERNELS=1` says that they have the fix.

**Cost.** A version says nothing of a vendor's patches, so sound kernels are refused too. That includes every 6.1 from 6.1.129, as in Debian 12. If such a node joins a job, the job halts with its checkpoint kept.

**Test.** `tests/bugs/cases/job-runs-on-a-kernel-that-loses-stores`.
