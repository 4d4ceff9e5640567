# reader-of-scripts-output-halts-a-rollback

**Showed.** Under `script >>out`, with `tail -f out` or `2>>out`, a rollback halted the job if it had to empty that file, or if the file was not on ext4 or XFS.

**Cause.** The script holds the inode, any other descriptor forbids a lease, and no range that is taken out can be the whole file.

**Fix.** If our messages go to the file too, one of them stays as its first line. Any other such file is held like a log from the start, and never cut.
A later launcher goes on with that file whatever it is given, and fills it again if it has been emptied.

**Cost.** Held output appears only at checkpoints, and the program sees a pipe. Only 256 MiB can be filled in again; with more, `resume >out` halts.
