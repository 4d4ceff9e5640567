# `upgrade-gives-the-same-command-another-directory`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** The release of format 2 stops a job whose directory is named after its command. This release gets the same command, as a requeue. It should go on. It does not find the job, starts afresh on the files as they are, appends the first half again, and exits 0. There are two triggers: 1. An argument names a $TMPDIR that has the scheduler's id in it, as in `-T $TMPDIR`. That needs no --binary: any job in ./.tessellate will do. 2. A --binary script exports PS1, as the `activate` of a Python environment does, or another variable that OF_THE_OCCASION has gained. A warning says, falsely, that "the program's path, its directory or a `<` file has changed".

**Cause.** The directory's name is a hash (`job_dir_for`, crates/tessellate/src/venue.rs:108) that is part of the stored format, but is not in formats/. Format 3 changed both `Recipe::identity` (crates/launcher/src/options.rs:78) and the variables of a run's place (crates/tessellate/src/places.rs:54). Confirmed: each trigger leaves the old job where it was, and without them the old job is found.

**Fix.** A command that finds no directory of its name reads the records beside it that have the same program, and compares each with itself by today's rules (`crates/launcher/src/namesakes.rs`). So no release needs an earlier one's hash.

**Test.** `tests/bugs/cases/upgrade-gives-the-same-command-another-directory`.
