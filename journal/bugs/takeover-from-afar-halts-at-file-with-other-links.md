# `takeover-from-afar-halts-at-file-with-other-links`

**Showed.** the job has written a file that has another hard link. A takeover from a launcher on another machine halts, until the user says that it has gone.

**Cause.** the file needs a new inode, since the old launcher may wake inside a `write`, and the other link would go on leading to the old one.

**Tried.** ending that launcher, which works only on its own machine. Nothing takes a descriptor from a process elsewhere, so going on could give a wrong answer. A look at the fence before each write would not do: the launcher may stand still between the two. Nor would a file mode, which binds no open descriptor.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/takeover-from-afar-halts-at-file-with-other-links`.
