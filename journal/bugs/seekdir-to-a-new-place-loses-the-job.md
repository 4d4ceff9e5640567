# `seekdir-to-a-new-place-loses-the-job`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The program has listed a directory and keeps it open. A worker is killed, and the job recovers. The program then calls `rewinddir`, gets a new place from `telldir`, and seeks to it. That place is from after the rollback, so it is sound. The job halts, and so does each `resume`. All its work is lost.

**Cause.** crates/origin/src/files/listing.rs:38-42. A rewind drops the copy but leaves `is_restored` set, so every later place is unknown. Read, and the message fits.

**Fix.** A restored listing notes the offsets that it has given out since its rewind. Those are accepted, and the next checkpoint keeps their entries.

**Test.** `tests/bugs/cases/seekdir-to-a-new-place-loses-the-job`.
