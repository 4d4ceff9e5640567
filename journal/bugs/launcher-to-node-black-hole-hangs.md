# A path that dropped only large packets hung the job

**Showed.** A large reply from the launcher stuck, and all later leases behind it. The job stood still, and said "running".

**Cause.** The launcher took the node's heartbeats for proof that the route worked. The end that hears nothing reports it, but a worker has
nobody to report the launcher to.

**Fix.** Each frame says whether its sender is hearing nothing. While a node says so and acknowledges nothing new, the launcher counts its
route as silent. It counts in its own ticks, so its own pause is held against nobody.

**Test.** `tests/bugs/cases/launcher-to-node-black-hole-hangs`.

**Cost.** One more byte in each frame.
