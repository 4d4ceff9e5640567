# `rollback-takes-again-a-lock-that-another-has-used`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Ten orders lie in todo/ or done/, and are moved only under a `flock`. The job takes that lock and counts todo/. A checkpoint follows. It counts done/ and lets go. Another process then takes the lock, and moves four orders. A worker is killed. The job goes on in the middle of its section, with the lock again, and prints 14. No native run could. Status 0, and no warning.

**Cause.** crates/origin/src/files/saved/rebuild.rs:296 takes each saved lock again, as if it had been held all along. Nothing notes that the job has let go since the checkpoint. The check of inputs catches this only for a file's content (that halts), and not for names. Confirmed by the fix.

**Fix.** A lock on a directory or an empty file stands for other files. If the job has released one since the cut, or lost it with its launcher, and others have since changed a directory that it had listed or a file that it had written, it halts first.

**Cost.** The halt comes even if the lock guards something else, and `resume --keep-new-files` then goes on. A lock on a file with content is taken to guard only that file.

**Test.** `tests/bugs/cases/rollback-takes-again-a-lock-that-another-has-used`.
