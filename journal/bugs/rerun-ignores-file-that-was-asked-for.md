# What a child looked for went unchecked

**Showed.** A script asked for a file, or listed a directory. After a stop and a change, the same command gave the old answer.

**Cause.** Nothing saw a child's look-ups.

**Fix.** As for [the program's own](rerun-ignores-file-that-was-not-there.md).

**Test.** `tests/bugs/cases/rerun-ignores-file-that-was-asked-for`.
