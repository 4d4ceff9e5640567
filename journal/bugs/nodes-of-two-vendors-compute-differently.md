# `nodes-of-two-vendors-compute-differently`

**Found by** a model that read the project's records.

**Showed.** Only by reading: a thread that moves between Intel and AMD gets other results from `RCPPS` and its like, and finds an `XSAVE` area laid out otherwise.

**Cause.** Only `CPUID` can be trapped, and the mixture was allowed wherever it could be.

**Fix.** A job keeps to the vendor that it began with, unless `TESSELLATE_MIX_CPUS=1`. CPUs of one vendor are taken to round alike, which was not measured. `RDTSC` still reads each node's own counter.

**Cost.** A mixed cluster is refused.

**Test.** `a_job_keeps_to_the_vendor_that_it_began_with`, in the launcher. A case would need two machines.
