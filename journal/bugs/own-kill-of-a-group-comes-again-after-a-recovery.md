# `own-kill-of-a-group-comes-again-after-a-recovery`

**Found by** the gate: `recovery::fork_beside` failed once. 0.3.0 has it too.

**Showed.** The program sent SIGKILL to its forked child's group, and a node was lost before that child had gone. After the recovery the child died at once, and the program ended with status 0 and another answer.

**Cause.** A group's signal goes through the kernel, so it also killed the placeholder that holds the child's pid. That death passed for a SIGKILL from outside, which a recovery repeats.

**Fix.** The end of a dying child's placeholder is no news, and such a placeholder is not kept for the next epoch.

**Test.** `tests/bugs/cases/own-kill-of-a-group-comes-again-after-a-recovery`.
