# `upgraded-loop-takes-another-turns-job`

**Found by** a model that tested upgrades and wrote none of the code.

**Showed.** A --binary script runs one command twice, with SCRATCH=a and SCRATCH=b. Release 0.2.0 is stopped in the second run, and Slurm (imitated) requeues the job under this release. The FIRST run is taken for the stopped second, and the second then starts afresh. The status is 0, with no warning: a has no output, and b has it twice. 0.2.0 alone gets it right, and so does this release alone.

**Cause.** crates/launcher/src/namesakes.rs:30. A run with no directory of its own takes any sibling that `lacks_facts`, if `has_same_place`. That compares only the count and `that_differ`, which passes over all that "follows the allocation" (SCRATCH, THREADS, OMP_NUM_THREADS, CUDA_VISIBLE_DEVICES...), over SLURM_* in a requeue, and over files that the script opened. The place's hash counts those. `lacks_facts` lasts for the job's life. Read, and the controls fit.

**Fix.** The wrapper also computes each run's place as formats 2 and 3 did, and an earlier release's job must have one of those. The looser comparison is left only for a new `$TMPDIR`, which those formats hashed.

**Cost.** Their lists of variables stay in the source.

**Test.** `tests/bugs/cases/upgraded-loop-takes-another-turns-job`.
