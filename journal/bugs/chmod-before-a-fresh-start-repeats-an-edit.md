# `chmod-before-a-fresh-start-repeats-an-edit`

**Found by** a model that tested backups and upgrades, and wrote none of the code.

**Showed.** A program writes its table anew, and its launcher is killed before the first checkpoint. Somebody then changes none of its bytes: `chmod`, `chgrp`, a backup by `cp -al`, or `touch`. The same command keeps the job's version, edits it again, and gives 0. After `touch` of a table that was rewritten in place there is no warning, and the original is gone for good. 0.2.0 gets both right.

**Cause.** crates/rollback/src/restore/others.rs, under `begins_anew`. A new time of change makes the file `IsDoubted`, which is noted as `OthersWrote`, so `is_own_file` is false and `leave_names_to_others` leaves it. A new time of modification makes it `IsGivenUp` in `judge_written`. Read, and the control fits.

**Fix.** A file with the length and time of modification that the job left is the job's (`has_anothers_version`). One with only a new time goes back if [its bytes show](rollback-misses-a-write-beside-the-jobs-own.md) that nobody else has written it, and is a new input if they show otherwise.

**Cost.** Where they do not tell, a fresh start is refused, unless the file has its first bytes again. Move it away, or give `resume --keep-new-files` for a new input.

**Test.** `tests/bugs/cases/chmod-before-a-fresh-start-repeats-an-edit`.
