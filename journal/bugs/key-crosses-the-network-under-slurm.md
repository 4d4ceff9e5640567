# The key crossed the network in the clear under Slurm

**Showed.** A listener read the job's key from Slurm's traffic.

**Cause.** The key was in the orders on each daemon's standard input, which `srun` carries as plain TCP.

**Fix.** The daemon opens a Noise `NN` handshake over that channel, and the key comes sealed in the answer (`net/src/secure/handover.rs`). Neither end
has a secret beforehand, so this does not stop someone who can rewrite Slurm's own connections.

**Test.** `tests/bugs/cases/key-crosses-the-network-under-slurm`.

**Cost.** One more round trip as a daemon starts. The orders have changed, so all machines need this build.
