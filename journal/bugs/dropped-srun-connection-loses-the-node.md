# dropped-srun-connection-loses-the-node

- **Showed:** under a real Slurm, a reset of the connection between one `srun` and its step lost that node, and sent the job back to its checkpoint.
- **Cause:** that connection is the daemon's standard input and output. `srun` killed its step when it broke, and the daemon ended with its input. It also carried the news of signals.
- **Fix:** the launcher keeps a second connection to each daemon, its lifeline, which is made again and carries that news. A daemon ends only once it has lost both. `SLURM_PTY_PORT` keeps `srun` from killing the step.
- **Cost:** a connection and a thread of the launcher's for each node. Slurm does not document that variable: where it has no effect, the node is lost and then taken back.
- **Test:** the case of this name, and `reset-connections` in `scripts/campaign-night`, which also uses a real sshd.
