# Growth of a file that was only tested stopped a rerun

**Showed.** A shell asked whether a file was there. Another added a line to it, and the same command was refused.

**Cause.** Nothing shows which part of a `stat` is used.

**Fix.** The refusal stays, and names the file and `tessellate resume`, which goes on. To keep only whether the file is empty was tried, but `[ input -nt index ]` makes the same call, and then gave the old answer.

**Test.** `tests/bugs/cases/growth-of-a-file-that-was-only-tested-stops-rerun`.
