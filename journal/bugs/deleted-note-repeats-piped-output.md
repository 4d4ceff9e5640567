# `deleted-note-repeats-piped-output`

**Found by** a model that read the fixes to pipelines.

**Showed.** The second launcher's note of released output is deleted. The third repeats 104 lines, with status 0.

**Cause.** It believed the first launcher's note, which was still there.

**Fix.** A launcher removes the earlier notes once its own is on disk. With none, `resume` asks for `--output-received`.

**Test.** `tests/bugs/cases/deleted-note-repeats-piped-output`.
