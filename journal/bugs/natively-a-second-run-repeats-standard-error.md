# `natively-a-second-run-repeats-standard-error`

**No bug of ours.** A program that is killed and run again, with no Tessellate, leaves its lines, its commands' lines and an unfinished line twice, on a pipe and in a file.

**Test.** `tests/bugs/cases/natively-a-second-run-repeats-standard-error`.
