# A finished job vouched for files that it never saw

**Showed.** `resume` of a finished job gave 0 over output that was gone, if a child had written it or the job took no checkpoints, and over a change in the middle of a file.

**Cause.** The record listed only what the undo tracker saw the program write, each by its length and its two ends.

**Fix.** `output::Names` has what children are seen to write, and all that a job without checkpoints does. It follows renames, and is in each checkpoint. Each file is hashed whole.
If a child could not be followed, or the record has no room for every file, `resume` does not repeat a status of 0.

**Test.** `tests/bugs/cases/finished-job-vouches-for-files-it-never-saw`.

**Cost.** The exit reads all of the output again. `resume` of a finished job gives 125 if that ran a child without checkpoints or unseen, or left more than about 2,000 files.
