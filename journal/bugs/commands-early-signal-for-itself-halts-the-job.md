# A command's early signal for itself halts the job

**Found by** the conformance guests, when they first ran after a resume and an adoption.

**Showed.** In 3 of 624 runs, `sh -c 'kill $$'` halted the job: "two of the job's have that pid".

**Cause.** The command ran before the table had heard that it had started. Its pid was thus a forked child's with no placeholder, and a command's too.

**Fix.** A pid is also its child's own from when that begins to start a program.

**Test.** The conformance tests `resumed::spawn` and `adopted::fork`, on busy cores.
