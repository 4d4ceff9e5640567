# One stuck disk ended all checkpoints

**Showed.** A checkpoint waited for as long as one node's disk was stuck, and so no other began.

**Cause.** The worker's saver waited for its disk itself, and nothing could call it off.

**Fix.** Only threads that can be left behind wait for a disk. The launcher tries all disks during a long save, gives the checkpoint up if one is unfit, and takes it again without that one.
That includes the wait for the launcher's own segment to be synced, which would otherwise last a minute.
