# A running job wrote in a directory that another user put in its place

**Showed.** A member of a project's group renamed a running job's directory, and left one whose gate was a link into their own tree. The undo log and the
program's private output were made there. It took no race, and the job's id is in `/proc/net/unix`.

**Cause.** The undo directory was checked once in each epoch, and then used by name.

**Fix.** `ours::hold` gives a name that leads through a descriptor, if others can rename anything on the way. The fence uses that, and fails its check once the
directory has moved. Elsewhere it keeps the plain name, by which a directory that its owner moves away fences its launcher at once. A store clears its drafts in
the same way, and a worker checks the owner of the draft that it has opened.

**Cost.** In such places, two more `stat` calls for each check of the fence.

**Test.** `tests/bugs/cases/planted-undo-directory-is-used`, and `a_held_directory_stays_the_same_whatever_others_rename`.
