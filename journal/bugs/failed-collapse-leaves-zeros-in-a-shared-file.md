# A failed collapse left zeros in a shared file

**Showed.** With a failure put in by hand: a restore gave status 0, and the last block of an appended file was zero.

**Cause.** ext4 and XFS free a range before they collapse it, and can fail in between. The restore then cut the file, and took the rest to be as it had found it.

**Fix.** After any failure of that call, `restore/shorten.rs` writes the part that stays again. If it cannot, the restore halts.

**Test.** `tests/bugs/cases/failed-collapse-leaves-zeros-in-a-shared-file`.
