# `node-takes-a-key-that-all-can-read`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A key reaches a node with mode 644, as after `ssh node 'cat >key'`. `tessellate node` serves jobs by it, and says nothing. `doctor` says "A job can run here". Every user of that machine can read the key, and so run anything on all the nodes.

**Cause.** Only `run` and `resume` look at the mode (crates/tessellate/src/run.rs:32, :86), and they only warn. main.rs:156 and doctor.rs:50 do not look. Read, and the outcome fits.

**Fix.** `key_file::read` refuses a key that all users, a shared group or an access list can reach and read.

**Cost.** Such a key needs `chmod 600` before any command takes it.

**Test.** `tests/bugs/cases/node-takes-a-key-that-all-can-read`.
