# `large-output-is-not-spread-over-the-disks`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** Eight nodes have disks of 64 MiB, or 512 in all. The program has hardly any memory, and writes 80 MiB of output. Two copies need a third of that room. No checkpoint ever commits: "its disk is full".

**Cause.** All that the job's files have gained since the last commit is one segment, at one pair of stores (crates/launcher/src/commit/bulk.rs:56). It only grows while checkpoints fail. Read, and the outcome fits.

**Fix.** The files go in parts. Each takes at most half of the room that its two disks have besides this checkpoint's memory, and the next goes to the pair with the most left.

**Test.** `tests/bugs/cases/large-output-is-not-spread-over-the-disks`.

**Cost.** Format 4 has a new kind of segment, `files.N`.
