# `child-that-is-run-again-is-taken-for-stuck`

**Found by** a test of the operator's tools.

**Showed.** The program waits for a command that computes, under --rerun-children and --stop-if-stuck. A worker is killed once the command has run for longer than that limit. The job goes back and runs the command again, which computes as before. The job then says that it "has made no progress", and exits with 124, which is never requeued. With the manual's 30m, any failure over 30 minutes into a child's run does that.

**Cause.** crates/launcher/src/watch/children.rs:32 keeps the greatest total of CPU time that it has ever seen. The killed child's time is not among the reaped, so the total stands still until the new child has used as much. stuck.rs:47 takes that for no work. Read.

**Fix.** [The sum of this epoch](computing-forked-child-is-taken-for-stuck.md) is used, and any change counts, also a fall.

**Cost.** None.

**Test.** `tests/bugs/cases/child-that-is-run-again-is-taken-for-stuck`.
