# `stop-beside-a-busy-shipper-loses-its-work`

**Found by** the model that fixed `stop-beside-a-shipper-loses-its-work`, trying that fix under load.

**Showed.** A job keeps making results, and a shipper keeps taking them. 7 of 15 stops still took no checkpoint.

**Cause.** A commit found its files by their inodes' numbers. It passed over one that had been shipped since it was saved, if a new file had that number. So the stop knew of no copy.

**Fix.** The commit reaches those files too.

**Test.** `tests/bugs/cases/stop-beside-a-busy-shipper-loses-its-work`.
