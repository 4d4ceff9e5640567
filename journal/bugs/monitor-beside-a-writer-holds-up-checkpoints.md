# `monitor-beside-a-writer-holds-up-checkpoints`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The command's script has a monitor in the background, which ends when the script does. No checkpoint comes, so a failure halts the job. The build before these fixes takes one at once. `gzip -dc f & tail --pid=$! -f /dev/null` and `gzip -dc f 2> >(xz >log)` hold up checkpoints too.

**Cause.** origin/src/files/feeds/exits.rs, `judge`: the writer's exit is held for ten minutes while any other process is busy. Here no forebear is busy, so this stays if only pollers are mended. Read, and the control fits.

**Fix.** A monitor that sleeps again and again [counts as polling](polling-script-holds-up-checkpoints.md), wherever in the command it is.

**Cost.** A monitor that is one process [still delays checkpoints](idle-sibling-of-a-writer-delays-checkpoints.md).

**Test.** `tests/bugs/cases/monitor-beside-a-writer-holds-up-checkpoints`.
