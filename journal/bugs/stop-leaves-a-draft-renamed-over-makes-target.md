# `stop-leaves-a-draft-renamed-over-makes-target`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A program saves `out`, which its command names, again and again by a draft and a rename. make's group gets SIGTERM, and make deletes `out`. The program runs on for a moment, and renames another draft to it. The next make says "up to date", with 0 and an unfinished output. Natively the program dies at once.

**Cause.** crates/rollback/src/tracker/targets.rs, `note_written`, marks only a file that is written under the target's name, not one that is renamed to it. Read, and the control fits.

**Fix.** That of [`stop-leaves-a-stump-once-a-child-has-run`](stop-leaves-a-stump-once-a-child-has-run.md). A rename does not tell whether it replaced anything, and make's deletion may come between our look and the call. So inotify watches the directory for that moment. It does not hear of another machine's deletion. A draft that is renamed to a name in the command is also kept within reach, as one that is written there is.

**Cost.** Three more calls for each rename over an output, and one inotify instance.

**Test.** `tests/bugs/cases/stop-leaves-a-draft-renamed-over-makes-target`.
