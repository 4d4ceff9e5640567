# `stop-leaves-a-draft-renamed-over-makes-target`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A program saves `out`, which its command names, again and again by a draft and a rename. make's group gets SIGTERM, and make deletes `out`. The program runs on for a moment, and renames another draft to it. The next make says "up to date", with 0 and an unfinished output. Natively the program dies at once.

**Cause.** crates/rollback/src/tracker/targets.rs, `note_written`, marks only a file that is written under the target's name, not one that is renamed to it. Read, and the control fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-leaves-a-draft-renamed-over-makes-target`.
