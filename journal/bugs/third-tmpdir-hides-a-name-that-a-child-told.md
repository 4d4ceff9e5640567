# `third-tmpdir-hides-a-name-that-a-child-told`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** A job takes three PBS submissions. In the second, `realpath` tells it the present name of its directory in $TMPDIR, and it writes three parts there. In the third it lists that path, finds none, and gives 0.

**Cause.** A launcher maps only the first name of $TMPDIR.

**Fix.** The record keeps every name that the directory has had, and a launcher that moves it maps them all.

**Cost.** A new field in format 4.

**Test.** `tests/bugs/cases/third-tmpdir-hides-a-name-that-a-child-told`.
