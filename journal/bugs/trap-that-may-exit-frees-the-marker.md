# `trap-that-may-exit-frees-the-marker`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script ignores its run's status, and has a tidying trap with `cd DIR || exit` in it, or one that a sourced file defines. The run alone is stopped, and no trap runs. The script makes its marker all the same. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** `parting` in guard/rehearsal/mod.rs grants the whole course if `Trap::may_exit`, which is true for any `exit` in the trap's text, or for `is_elsewhere`. That holds even if the copy did not exit there, and went on with all the script's usual steps. Read, and confirmed by the control.

**Fix.** If a warned copy takes some steps and then the script's whole usual way to 0, only those first steps are the trap's. That is not concluded if the script uses `&`, since it may be half way through a trap that waits for the run: a first version cut such a trap short. An `exit` after `cd DIR ||` does not count. [A trap that is due already](script-with-a-trap-notes-an-unfinished-run.md) is left.

**Cost.** A sourced trap that waits for a run, which a sourced function has put in the background, can be cut short if it ends with 0.

**Test.** `tests/bugs/cases/trap-that-may-exit-frees-the-marker`.
