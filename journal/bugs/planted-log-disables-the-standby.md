# `planted-log-disables-the-standby`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** The job's directory is sticky and open to all. While the job runs, another user makes an empty standby.log there. The launching machine loses power. Every node declines, and says so only on its daemon's standard error. The checkpoint is kept, and no data leaks. With PLANT=standby-in-charge PLANT_WITH=mkdir, a node claims the job and then ends with a bare "Is a directory". That was run once.

**Cause.** crates/launcher/src/deputy.rs:170 and :256 use fixed names that are free until the takeover. Confirmed by the messages.

**Fix.** The launcher makes the log as it starts, and a private directory for the deputies' other files.

**Cost.** None.

**Test.** `tests/bugs/cases/planted-log-disables-the-standby`.
