# A rollback kept what a child had added to a renamed file

**Showed.** The job renamed an input, a child appended to it, and the job wrote it. After a rollback with `--rerun-children` the input still had the child's line, which then came twice.

**Cause.** The copy from before the child was replaced at the job's first write, since a later cut might need the child's change.

**Fix.** It is replaced only if there has been a cut since the child, and then the older copy stays for the cuts before.

**Test.** `a_file_that_a_child_and_then_the_job_changed_returns_to_the_cut` in the origin's tests.

**Cost.** Room for both copies, until the next commits.
