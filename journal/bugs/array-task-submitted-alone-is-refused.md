# `array-task-submitted-alone-is-refused`

**Found by** a model that checked every promise, and wrote none of the code.

**Showed.** Each trial of the promise check that submitted one task of an array again, with `--array=1`, was refused. 0.2.0 went on.

**Cause.** [Another fix](rerun-ignores-the-size-of-its-array.md) made the array's bounds count, since a program may take every Nth item.

**Before the fix.** A program that divides its work by the bounds and one that ignores them make the same calls: `getenv` only reads memory, and Python and Perl copy the whole environment at their start.
Searching the program for the variable's name would miss one that builds the name, and would give a wrong answer. So one of the two promises must give way, and a refusal is the lesser harm.
`resume` goes on, and so does the same command if the script unsets the bounds. The promise check's script now does that.

**Fix.** By [the rule](../failures/all-as-it-was.md), the refusal names a word for `TESSELLATE_IGNORE`, and with that the same command goes on. The case checks both.

**Test.** `tests/bugs/cases/array-task-submitted-alone-is-refused`.
