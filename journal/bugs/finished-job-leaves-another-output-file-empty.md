# finished-job-leaves-another-output-file-empty

**Showed.** `resume DIR >other`, for a job that had finished, gave 0 and left `other` empty.

**Cause.** For a finished job, `resume` only checked the files that it had left.

**Fix.** If the job wrote to a file that it was given open, and standard output is now another, empty file, `resume` gives 125 and names the real one. A log, and a standby's output, are not meant to get the result.

**Cost.** `resume DIR >new` is no way to ask how a job ended. `tessellate status` is.
