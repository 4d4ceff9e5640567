# A stuck disk was unseen until the first checkpoint

**Showed.** Before a job's first checkpoint a stuck disk was never left out. With three nodes, the loss of another then halted the job after 90 s.

**Cause.** The launcher did not inspect the stores until there were copies to mend. And a store that has nothing of the job answers a listing without writing.

**Fix.** The inspections begin with the job, and until the first commit they have each member's store make the job's folder. Silence leads to a trial of all disks, in which only the time for the sample counts.
