# `near-the-memory-limit-a-mapping-is-refused-or-hangs`

**Found by** a model that reviewed [the count of grants](threads-pass-the-memory-limit-together.md), by reading.

**Showed.** Four threads on three nodes map, move and unmap tables that always fit their limit. 24 of 1,600 calls were refused.

**Cause.** A count is not one step, so it can find a table in its old place and in its new one. Only a grant allowed for that, and a refusal did not.
Two more faults were read, and not seen. A thread that had the turn for files could count for ever, waiting for a grant whose holder wanted that turn. And a count could leave headroom by a limit that had since been lowered.

**Fix.** A refusal, or the halt over the heaps, stands only if more is lacking than was granted or moved during the count. The turn is taken before the grant. A count names the limits that it went by.

**Test.** `tests/bugs/cases/near-the-memory-limit-a-mapping-is-refused-or-hangs`.
