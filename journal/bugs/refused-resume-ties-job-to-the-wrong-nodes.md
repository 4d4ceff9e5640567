# A refused resume tied the job to the wrong nodes

**Showed.** After a resume on other nodes had been refused, the nodes that had both copies could not go on without them.

**Cause.** An epoch's members become the job's only roll when it is opened, which is before it is known that they can run it.

**Fix.** A launcher that gives up before any thread has run opens one more epoch, with the former members, and puts the former options back.
[The roll itself now changes only when threads are about to run](killed-resume-ties-job-to-the-wrong-nodes.md).

**Test.** `tests/bugs/cases/refused-resume-ties-job-to-the-wrong-nodes`.
