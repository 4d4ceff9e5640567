# `spinners-hide-a-starved-node`

**Found by** a model that ran the promise check, and wrote none of the code.

**Showed.** A worker ran for a tenth of the time, and a job with spinning threads lost 85% of its pace. No node was named as slow in four minutes.

**Cause.** A node is slow only if the others are held back. They were judged by their CPU time, which spinning fills.

**Fix.** They are judged by the CPU time in which the program got on.

**Cost.** None.

**Test.** `tests/bugs/cases/spinners-hide-a-starved-node`. Also `nodes_that_spin_are_held_back_too`.
