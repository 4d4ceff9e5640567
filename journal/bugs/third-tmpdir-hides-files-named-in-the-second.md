# `third-tmpdir-hides-files-named-in-the-second`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** A job takes three PBS submissions. In the second it resolves its own link `work`, which leads into $TMPDIR, and writes three parts there. In the third it lists that path, finds none, and gives 0.

**Cause.** A restored link has the present name, and `readlink` shows that to the program. So does a child's output, as of `mktemp -d`. The third launcher maps only the first name (crates/launcher/src/options.rs, `move_of_scratch`). The leak was seen, and the rest read.

**Fix.** `readlink` gives the first name, and [later names are mapped too](third-tmpdir-hides-a-name-that-a-child-told.md).

**Test.** `tests/bugs/cases/third-tmpdir-hides-files-named-in-the-second`.
