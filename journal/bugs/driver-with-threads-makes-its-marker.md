# `driver-with-threads-makes-its-marker`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A Python script starts its run from a second thread, and ignores the status. The run stops, and the script makes its marker. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** A copy has only one thread, so the script cannot be rehearsed. It is taken for an engine.

**While it was open.** Holding a program that cannot be rehearsed like any other script was built. This case then held, but Snakemake was ended before its retry (`guard-kills-snakemake-before-its-retry`). It too starts the run from a second thread, and writes files of its own before it tries again. A copy with all the threads has not been built.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/driver-with-threads-makes-its-marker`.
