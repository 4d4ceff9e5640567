# `submissions-from-two-directories-share-one-job`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** PBS starts a script in the home directory, and the program finds its sample by $PBS_O_WORKDIR. The job from mouse/ stops. The same script is submitted from yeast/, with `>yeast/contigs`. It goes on with the mouse's job, and gives 0 with the mouse's contigs in yeast/contigs.

**Cause.** crates/launcher/src/parameters/exceptions.txt lists PBS_O_WORKDIR, though the user chooses it. Another `>` file does not make it count (parameters/mod.rs, `that_differ`). Read, and the control fits.

**Fix.** The directory of the submission counts, unless it is the working directory and the output is the same, as when a script submits itself again. The job's name counts with another `>` file. An engine gives each submission a new name, so otherwise it does not.

**Cost.** A job that is submitted again from a third directory is refused. Submit it from the first, or use `resume`.

**Test.** `tests/bugs/cases/submissions-from-two-directories-share-one-job`.
