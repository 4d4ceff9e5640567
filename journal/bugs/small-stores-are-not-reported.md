# Small stores were not reported at the start

**Showed.** With a job's directory, a `--store` or a standing node's disk that was too small, nothing was said until a checkpoint failed, which may be hours later.

**Cause.** Only the mirrors' room was compared with the nodes' memory.

**Fix.** The members' stores are asked too, and a warning says how much fits and what to do. Nodes that share one computer are taken for a trial, and get it only if under 1 GiB fits.
A quota that `statvfs` does not show is not seen.

**Test.** `tests/bugs/cases/small-stores-are-not-reported`.

**Cost.** One more question to each store at the start. A silent one is waited for for 2 s.
