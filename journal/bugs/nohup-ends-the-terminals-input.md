# `nohup` ended the input from a terminal

**Showed.** A job that began at a terminal was resumed under `nohup`, found no input, and exited 0.

**Cause.** Only a read that found the end halted the job. The `/dev/null` of `nohup` is open for writing, so the read failed, and stdio takes that for the end.

**Fix.** The job halts before any read of a device that stands for a terminal.

**Test.** `tests/bugs/cases/nohup-ends-the-terminals-input`.
