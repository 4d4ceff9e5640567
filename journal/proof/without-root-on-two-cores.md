# The README's commands, without root and on two cores

A fresh clone of 8856a7ea or just after, a user with only a number, and two cores of a busy machine.

- `scripts/demo` gave the right answer.
- `scripts/test` built, and passed other people's tests and programs and the real programs. It was stopped among our own tests, so its later stages were run apart, each on two cores.
- Our own tests: all ran but some 720 of the 1,282 conformance tests, and the litmus and memory tests. 18 for Slurm and ssh failed, since the user had no name. They are now skipped by name, and pass for a user who has one.
- The fixed cases: 94 were skipped by name. Two could not resize their disk without root, and `unfollowed-child-strands-held-output` often killed its launcher in the midst of a write.
  All three are mended. `displaced-threads-starve` fails if other cases share its two cores. The open cases were not run.
- The promise check is skipped by name.

**Unexplained.** `loans_survive_checkpoints_migration_and_killed_workers` once waited a minute for more output, with no panic. It then passed 22 times, and so did 71 jobs like it.
Later it passed 37 times more on two cores, and so did 77 jobs without root that each lost 30 workers.

**In full, at dd36da0.** As `nobody`, on 32 busy cores, `scripts/demo` gave the right answer. `scripts/test` passed 2,568 tests and skipped 157.
It failed nine: seven since `sshd` refuses that account as locked, and two since we refuse a container under its id. They were not run again as another user.
