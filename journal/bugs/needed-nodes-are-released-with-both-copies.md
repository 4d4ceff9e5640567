# `needed-nodes-are-released-with-both-copies`

**Found by** the model that was fixing warned-daemon-ends-though-nothing-was-saved, by reading.

**Showed.** A heap needs three of its four nodes. Two get SIGTERM, as when spot machines are reclaimed. The job takes a checkpoint, and lets their daemons end. New machines come in their places, with empty disks. Half of the checkpoint is gone, and the job halts for good.

**Cause.** That checkpoint put its copies where any other does, and the two were each other's partners.

**Fix.** From then until the epoch ends, a commit counts the warned machines as one. So it copies whatever only they have to a machine that stays, or fails, and they are not released.

**Test.** `tests/bugs/cases/needed-nodes-are-released-with-both-copies`.

**Cost.** A third copy of what the warned nodes share, on the disks of the others.
