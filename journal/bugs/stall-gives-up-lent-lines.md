# A stall gave up lent lines

**Found by** a model that measured [lent lines](../several-nodes/lent-lines.md) on 32 nodes of one host.

**Showed.** Lines fell from 260,000 a second to 200 for over a second. Pages then made 550, and won. The job did not find its table again, and did not end.

**Cause.** The judge believed one comparison, however much lines had gained before it.

**Fix.** A clear gain earns lines up to 30 s. They are tried again until they have lost that.

**Cost.** A table that has really turned false keeps its lines for that long.

**Test.** `a_stall_in_which_pages_seem_better_does_not_end_lines`, which gives the judge those rates. No case forces such a stall on a real job.
