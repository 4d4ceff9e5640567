# Another job renamed a cleaned mirror

**Showed.** A cleaner took a mirror's `identity`, and another job's daemon made up a new one. `--from-copies` then refused that mirror for the job that had been running.

**Cause.** All jobs in a store shared that one file. The [earlier fix](cleaned-mirror-holds-no-usable-copy.md) wrote it back only if it was still missing, and not at all for a mark that came over the tree, as in a large job.

**Fix.** With its first mark, each job keeps the identity in its own part of the store, and is answered with that from then on. The earlier fix is gone.

**Test.** `tests/bugs/cases/cleaned-mirror-is-renamed-by-another-job`, and `a_job_knows_a_cleaned_store_by_the_identity_that_took_its_mark`.

**Cost.** One more small synced file in each store, at a job's first commit.
