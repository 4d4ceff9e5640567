# A file added to a directory of inputs went unnoticed

**Showed.** A program listed the directory that its command names, and was stopped. A sample was added, and the same command gave the answer without it.

**Cause.** Only regular files were inputs.

**Fix.** The names in a directory that the command names, or in one below it, are kept when the job first lists it. The same command is refused if others have added any. Hidden names, the working directory and sticky directories are left out, since files come and go there for other reasons.

**Test.** `tests/bugs/cases/rerun-ignores-file-added-to-directory`.

**Cost.** The image holds those names. After such a refusal, `tessellate resume` goes on.
