# A child's output on a removable disk was not seen

**Showed.** A child wrote under `/run/media`. The file was deleted, and `resume` still gave 0.

**Cause.** All of `/run` was taken for the machine's own files, so nothing that a child did there was noted.

**Fix.** `/run/media` is the user's, as `/dev/shm` is. So inputs there are checked too.

**Test.** `tests/bugs/cases/childs-output-on-a-removable-disk-is-unseen`.
