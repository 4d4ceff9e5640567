# `java-job-cannot-go-on-beside-another-jvm`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** a Java job starts while the same user has any other JVM on that machine, such as Nextflow, or a second job. It is stopped with SIGTERM. The same command and `resume` both halt: "/tmp/hsperfdata_USER/PID has changed; put back what it had". Once the other JVM has ended, the file "is missing". Nobody can put it back, and no option overrides the check, so the checkpoint is useless for good. None of the job's real inputs has changed. BBMap and Trimmomatic from Debian were both lost so.

**Cause.** as it starts, HotSpot opens each other JVM's file of counters, tries `flock` to see whether it is stale, and closes it. It reads no byte (seen with strace). crates/origin/src/files/inputs.rs:50 makes a file an input at its `open`, and crates/identity/src/check.rs then holds even `resume` to its bytes. Read; the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/java-job-cannot-go-on-beside-another-jvm`.
