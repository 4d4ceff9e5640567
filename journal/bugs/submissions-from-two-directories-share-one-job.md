# `submissions-from-two-directories-share-one-job`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** PBS starts a script in the home directory, and the program finds its sample by $PBS_O_WORKDIR. The job from mouse/ stops. The same script is submitted from yeast/, with `>yeast/contigs`. It goes on with the mouse's job, and gives 0 with the mouse's contigs in yeast/contigs.

**Cause.** crates/launcher/src/parameters/exceptions.txt lists PBS_O_WORKDIR, though the user chooses it. Another `>` file does not make it count (parameters/mod.rs, `that_differ`). Read, and the control fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/submissions-from-two-directories-share-one-job`.
