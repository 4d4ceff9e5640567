# `standby-halts-where-another-node-could-go-on`

**Found by** a model that read the standby against its rules, and wrote none of it.

**Showed.** The node that took a job over lacked one mount, and halted the job at its first use. Another node had it.

**Cause.** A deputy's halt was final. Its brief also dropped the tokens that it had not found, so no successor could have proved that mount.

**Fix.** The deputy adds the path to its brief, and tries the other nodes. If one shares it, the deputy ends as if its machine were lost. Each brief keeps all such paths, so no node has two turns. Tokens that were not found are handed on.

**Cost.** A halt at such a path comes up to 30 s later if nodes are silent.

**Test.** `tests/bugs/cases/standby-halts-where-another-node-could-go-on`.
