# `checkpoints-starve-the-end-of-the-queue`

**Found by** the model that looked for the cause of [gathered-spinners-stall](gathered-spinners-stall.md).

**Showed.** 96 threads compute on two cores, with a checkpoint every 200 ms. After two minutes some had not had 40 ms.

**Cause.** A stop calls every thread out of the queue. Each came back as a new thread would, with the same runtime and no age, and nearly always in the same order. A round of 48 slices takes a second, so its end never came. Forks stop threads in the same way.

**Fix.** A thread that was called out only to stop comes back with its runtime and its age.

**Cost.** None.

**Test.** `tests/bugs/cases/checkpoints-starve-the-end-of-the-queue`, and `stops_cost_no_thread_its_place`.
