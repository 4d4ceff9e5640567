# `standby-runs-the-job-in-another-group`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A user whose login group is `users` starts a job under `newgrp project`, with umask 027, so that only the project can read its results. The launching machine loses power, and a node takes over. The rest of the program runs in the daemon's group. The files that it now makes belong to `users`, and a stranger in that group reads them. The project's other members cannot. Nothing warns.

**Cause.** crates/launcher/src/deputy.rs:129 compares only the user. The deputy has its daemon's groups, and over ssh those are always the login's. Read, and confirmed by the outcome.

**Fix.** A deputy declines unless it has the launcher's group, and is in all of its other groups.

**Cost.** A job that is started under `newgrp` has no standby over ssh.

**Test.** `tests/bugs/cases/standby-runs-the-job-in-another-group`.
