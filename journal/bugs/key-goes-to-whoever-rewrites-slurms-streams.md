# Without MUNGE, whoever took over Slurm's streams was given the key

**Showed.** A stand-in for `srun` joined the launcher to another user's daemon, which was given the job's key.

**Cause.** Only MUNGE could prove who was at the other end, and without it the handover proved nothing.

**Fix.** The launcher leaves a random secret in a private file while its daemons start, and names the file on their command lines. Each end sends a keyed BLAKE3
hash of all that has passed (`hosts/src/proof.rs`). The file is named after its content, so no other can be put in its place.

**Cost.** Without MUNGE, the nodes must share the job's directory or the state directory with the launcher. Otherwise the job is refused, with the remedy.

**Test.** `tests/bugs/cases/key-goes-to-whoever-rewrites-slurms-streams`, and `only_a_reader_of_the_launchers_own_file_can_vouch`.
