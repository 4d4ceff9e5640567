# `node-takes-a-key-that-all-can-read`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A key reaches a node with mode 644, as after `ssh node 'cat >key'`. `tessellate node` serves jobs by it, and says nothing. `doctor` says "A job can run here". Every user of that machine can read the key, and so run anything on all the nodes.

**Cause.** Only `run` and `resume` look at the mode (crates/tessellate/src/run.rs:32, :86), and they only warn. main.rs:156 and doctor.rs:50 do not look. Read, and the outcome fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/node-takes-a-key-that-all-can-read`.
