# `removed-set-aside-lets-a-job-revive-anothers-lines`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** Two jobs append to one file. The second's rollback empties it, and somebody removes the copy that this sets aside. The first is given again, and its checkpoint brings the second's line back. The second writes it again.

**Cause.** The copy is the only sign that [another job's rollback](anothers-rollback-of-older-lines-is-undone.md) has cut the file.

**Before the fix.** Without it, the file is the very one that an engine's emptying leaves, and that is promised to come back. A file that is not empty is refused. To refuse every emptied file that had others' bytes in front was built. This case then held, but a log with a header that was emptied during a stop no longer came back. A mark on the file itself, where it can have extended attributes, is left to try.

**Fix.** By [the rule](../failures/all-as-it-was.md), what stood in front of the job's output is an input. Other bytes there, or none, have the command refused (`restore/begun.rs`).

**Test.** `tests/bugs/cases/removed-set-aside-lets-a-job-revive-anothers-lines`.
