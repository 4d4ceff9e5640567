# Growth of a file that was tested with `access` stopped a rerun

**Showed.** The program only asked whether a file was there. Another added a line to it, and the same command was refused.

**Cause.** Each look for a name kept the file's length, even by a call that does not give it.

**Fix.** The program's `access`, `readlink` and `chdir` note no length or time. For `stat`, and for children, see `growth-of-a-file-that-was-only-tested-stops-rerun`.

**Test.** `tests/bugs/cases/growth-of-a-file-tested-with-access-stops-rerun`.
