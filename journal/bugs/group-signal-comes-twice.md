# `group-signal-comes-twice`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program starts two commands in one group, as a shell does for a pipeline, and forks a third member. It signals the group once. Natively each member counts one signal. Here all but the leader count two. So a second SIGINT or SIGTERM, which many tools take for "quit without saving", can come of one.

**Cause.** crates/tasks/src/send.rs:96 signals the real group for its leader, and then each other member again. A forked member gets one from the table and one through its placeholder.

**Fix.** As in `group-kill-misses-a-commands-children`. A placeholder passes on a signal of the launcher's only if it was left for a program that did not start.

**Test.** `tests/bugs/cases/group-signal-comes-twice`.
