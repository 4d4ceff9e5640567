# `resume-builds-on-another-runs-locked-output`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** a job makes its output under an flock, as HDF5 and netCDF-4 do, and closes it between saves. It is stopped. The user tries the program on a toy input, which overwrites the output. `resume` ends with status 0 and no warning. The output has the toy run's data, and then the job's second half. Its confirmed first half is lost with the checkpoint.

**Cause.** any lock makes a file common (crates/rollback/src/restore/wanted.rs, is_common), and `resume` leaves a common file as it is (others.rs:185). Read, and confirmed by the result. By reading, so it is for an older output that the job opens without O_TRUNC.

**Fix.** `resume` halts too, unless `--keep-new-files` vouches for the file, and then it warns.

**Cost.** Another's commit during a stop needs that option.

**Test.** `tests/bugs/cases/resume-builds-on-another-runs-locked-output`.
