# The undo directory led walkers to the root

**Showed.** A program that tidied its working directory with `nftw` deleted files elsewhere.

**Cause.** The fence was a symbolic link to `/`, in the job's directory.

**Fix.** The fence is an empty directory, and paths lead through it and up by `..`. There is no link for any tool to follow. The undo
directory is also left out of the program's listings.

**Test.** `tests/bugs/cases/undo-link-leads-walkers-to-the-root`.
