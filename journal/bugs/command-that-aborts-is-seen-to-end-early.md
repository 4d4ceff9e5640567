# `command-that-aborts-is-seen-to-end-early`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** A command writes 1.2 MB and then aborts, or has a segmentation fault. The program has read one byte. After a checkpoint, `poll` gives -6, and so does `wait` after `terminate`. Natively they give None and -15. fea5098a mends this in only about one run of five. An exit with 255 is always right.

**Cause.** Not confirmed. A signal's victim is described only once it has gone (pipework.rs, `end_thread`), so `end_command` in ran_ahead.rs may come before `note_early`.

**Fix.** That guess was right. Where the launcher hears of a crash first, and the command's output was taken early, it withholds the end until all of that has been read (`note_death`). The case showed the bug in 3 of 3 runs before, and held in 12 of 12 after.

**Cost.** The time of that end is in doubt, as behind `timeout`, so a program that waits for it without reading may halt.

**Test.** `tests/bugs/cases/command-that-aborts-is-seen-to-end-early`.
