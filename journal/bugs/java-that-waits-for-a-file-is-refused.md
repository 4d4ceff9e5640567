# `java-that-waits-for-a-file-is-refused`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A Java program polls for a file, and is stopped. The file comes, and the same command is refused. `resume` goes on.

**Cause.** Once the loop is hot, its thread wakes the compiler's. A thread that has woken another has moved on, as [a foreman](rerun-takes-a-foreman-for-a-waiting-thread.md) has. `strace` shows that one wake.

**Before the fix.** To forgive a wake that idle looks follow would bring back the wrong answer for a foreman that polls while its workers compute. A refusal is the lesser harm, so that was not built.

**Fix.** By [the rule](../failures/all-as-it-was.md), the refusal names a word for `TESSELLATE_IGNORE`, and with that the same command goes on. The case checks both.

**Test.** `tests/bugs/cases/java-that-waits-for-a-file-is-refused`.
