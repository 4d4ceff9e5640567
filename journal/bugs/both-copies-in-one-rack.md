# Both copies were in one rack

**Showed.** A node's second copy was on the next node in the list, so the loss of any chassis or rack lost the job.

**Fix.** It is on the node that is half the list away, once each failure domain's nodes have been put side by side. See [the journal](../failures/checkpoint-pipeline.md).
