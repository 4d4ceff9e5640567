# `java-job-cannot-go-on-beside-another-jvm`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** a Java job starts while the same user has any other JVM on that machine, such as Nextflow, or a second job. It is stopped with SIGTERM. The same command and `resume` both halt: "/tmp/hsperfdata_USER/PID has changed; put back what it had". Once the other JVM has ended, the file "is missing". Nobody can put it back, and no option overrides the check, so the checkpoint is useless for good. None of the job's real inputs has changed. BBMap and Trimmomatic from Debian were both lost so.

**Cause.** A file became an input at its `open`, and even `resume` was then held to its bytes. HotSpot opens each other JVM's file of counters as it starts, and reads none.

**Fix.** `/tmp/hsperfdata_*` counts among the machine's own files. To excuse every file that was only opened was tried, and taken back: a program that measures its input first and reads it later then mixed two versions. So others' lock files still bind a job.

**Test.** `tests/bugs/cases/java-job-cannot-go-on-beside-another-jvm`.
