# Times in whole seconds hid a change to a file

**Showed.** Where times count whole seconds, a file changed twice within one, at the same size. The program went on reading the old bytes; and a
checkpoint kept the old hash of an input, so it could never be resumed.

**Cause.** A file's size and time were taken for its version, even while a further change could leave both the same.

**Fix.** They are trusted only once the time is old enough to show the next change: 2 s if it is a whole second, and otherwise 20 ms. Until then the
file is not lent, and its hash is made again at each checkpoint.

**Test.** `tests/bugs/cases/whole-second-times-hide-changes`.

**Cost.** A file that has just changed is not read ahead for that long.
