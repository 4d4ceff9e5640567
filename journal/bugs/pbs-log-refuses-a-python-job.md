# `pbs-log-refuses-a-python-job`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** A PBS job runs `python3 asm.py` in the directory of its submission, and stops. PBS then delivers its logs there, as it does by default. The second submission is refused: "asm.o101 has been added". The same job under LSF with `-o lsf.out` goes on.

**Cause.** Python lists its script's directory. crates/hosts/src/batch.rs:57 knows only the spooled names, and crates/rollback/src/restore/inputs.rs:216 excuses only logs that exist while their submission runs. Read, and the control fits.

**Fix.** Files in `$PBS_O_WORKDIR` that PBS has named after the job count as the scheduler's logs. Those of another job name, or named by `-o`, do not.

**Test.** `tests/bugs/cases/pbs-log-refuses-a-python-job`.
