# `removing-a-linked-copy-discards-an-earlier-releases-job`

**Found by** a model that tested backups and upgrades, and wrote none of the code.

**Showed.** A job that 0.2.0 had stopped was backed up by `cp -al`, and its directory renamed. `remove` of the backup emptied the nodes' stores, and the original could not go on.

**Cause.** A seal from before format 4 names no directory, so it fitted in any copy of hard links.

**Fix.** If such a seal has several links, a directory that was born after it is a copy. Where there are no times of birth, the stores are emptied only if the state directory names that very path.

**Cost.** There, `remove` of a renamed original that has such a backup leaves the nodes' copies, and says so.

**Test.** `tests/bugs/cases/removing-a-linked-copy-discards-an-earlier-releases-job`. Also `an_old_seal_with_two_links_proves_only_what_the_times_of_birth_do`.
