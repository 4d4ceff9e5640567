# `--from-copies` went back past a confirmed checkpoint

**Showed.** Of three nodes, one had been left out, one came back from a backup and one was lost. The first two passed for a majority, and the job went on from an older checkpoint than the last.

**Cause.** A store that had gone back could not be told from one that never heard more.

**Fix.** Each store renews a seal with each mark, as the job's directory does. One that is a copy counts as an empty disk, unless `--trust-copy` is given. A snapshot of a whole disk keeps the seal. Nothing on the nodes that answer then differs from a job that never got further, so refusing would mean refusing every bare majority; the recovery model still excuses that.

**Test.** `tests/bugs/cases/from-copies-goes-back-past-a-confirmed-checkpoint`.

**Cost.** One more small synced file for each store and commit. It is a halt, since the newer checkpoint is on the node that is missing.
