# A fault at any call of a commit

**Showed.** Nothing yet. It guards the path that writes both copies of each stripe at once. See [the journal](../failures/checkpoint-pipeline.md).
