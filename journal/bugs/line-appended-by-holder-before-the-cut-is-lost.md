# A holder's line was lost as a rollback cut the file

**Showed.** A process that kept a shared file open appended a line between a rollback's last look and its `ftruncate`. The line was lost.

**Cause.** No call cuts a file only if its length is unchanged, and no lease is granted while another has it open.

**Fix.** `restore/shorten.rs` appends padding, which shows where the end was, and then collapses the range up to there. Whatever comes later stays in the file.
That needs ext4 or XFS, and a byte that stays: see `line-appended-by-holder-is-lost-on-other-file-systems`, which is open.

**Test.** `tests/bugs/cases/line-appended-by-holder-before-the-cut-is-lost`.

**Cost.** For a moment the file ends in up to two blocks of padding. If the launcher dies just then, those are set aside.
