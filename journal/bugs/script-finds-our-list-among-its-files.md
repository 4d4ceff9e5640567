# `script-finds-our-list-among-its-files`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. Under Slurm a script runs the program in each sample's directory. When all have finished, it gathers the results with `find . -type f`. That also finds our `.tessellate/script-ID`, so its bytes get into the result, with status 0.

**Cause.** `Runs::list` in crates/tessellate/src/wrapper.rs is in the script's directory, and stays until the script ends. Confirmed by its name.

**Fix.** The list is kept only if the user's state directory cannot be written. There a script can still find it.

**Test.** `tests/bugs/cases/script-finds-our-list-among-its-files`.
