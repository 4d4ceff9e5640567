# `lossy-rack-keeps-a-recovery-from-ending`

**Found by** a test of many nodes and threads.

**Showed.** The uplink of a rack with 8 of 24 nodes begins to lose 30% of its packets, as with a bad optic. The other 16 and the launcher are sound, and have a copy of everything. The job should go on with them, as it does within 16 s if that uplink is cut. It made 0 to 3 rounds in four minutes, for three a second before, and was still recovering. Each attempt takes about a minute, and leaves out one or two of the rack, and others of them are taken in again. With 8 of 32 nodes no thread ran for 150 s, when the test was ended. With 4 of 12 it took 139 s. At 15% it only crawls.

**Cause.** Each epoch took every node that answered one roll call, which a lossy one mostly does. A call that then timed out blamed only that node, and it took three such strikes to leave one out.

**Fix.** The next epoch is chosen after [one sounding of all links](../failures/sounding-the-links.md), which finds the whole rack by what the kernels send again. Its nodes are *shunned* until they pass such a test. One attempt is enough.

**Test.** `tests/bugs/cases/lossy-rack-keeps-a-recovery-from-ending`.
