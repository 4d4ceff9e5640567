# `upgrade-with-a-changed-variable-repeats-a-step`

**Found by** a model that tested upgrades and wrote none of the code.

**Showed.** Release 0.2.0 stops a --binary run that has $TMPDIR among its arguments. The requeue has this release, and so another $LOADEDMODULES. Either release alone refuses that. Here the run starts afresh on the half-made output, and the script goes on to make its result from "first half first half second half". Only then comes status 125. The warning says, falsely, that the program's path, directory or `<` file has changed.

**Cause.** Format 4 hashes a run's place without $TMPDIR (crates/tessellate/src/places.rs:36), so the directory has another name. The fall-back, `has_same_place` (crates/launcher/src/namesakes.rs:54), takes a differing variable for "another run", where it means "refuse". Read, and the control fits. By reading, so it goes for a script that sets a variable which 0.2.0 excused, such as JOB_ID or XDG_CONFIG_HOME, if that changes the count.

**Fix.** [The place is computed as that release did](upgraded-loop-takes-another-turns-job.md). So the job is found, and the command is refused.

**Cost.** None.

**Test.** `tests/bugs/cases/upgrade-with-a-changed-variable-repeats-a-step`.
