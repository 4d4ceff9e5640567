# A job outgrew its mirrors

**Showed.** A heap that was larger than one mirror ran on without checkpoints.

**Cause.** A node's part was never divided among mirrors.

**Fix.** It is, as for [stores](checkpoints-are-not-placed-by-free-space.md).
