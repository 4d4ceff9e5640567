# Another user could make a store first

**Showed.** Under `--store /scratch`, whoever made `tessellate-UID-HOST` first could read memory, delete the user's files and take a checkpoint away.

**Cause.** The store accepted whatever was at its name, and emptied `drafts` through a link.

**Fix.** The store, its drafts and each job's shelf pass `ours::check` when the store opens, and again for each draft and each lock.

**Test.** `tests/bugs/cases/store-made-by-another-user`.

**Cost.** A store that is another's, or that others can write, is refused. So is a `--store` that is open to all without the sticky bit. Another user
can still take the name first: the job then halts before it starts, and needs another `--store`.
