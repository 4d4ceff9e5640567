# A store that was back from a backup was lost with the power

**Showed.** A store was copied back, confirmed checkpoints, and lost power. Its identity was then empty, so it counted as a stranger.
`scripts/campaign-faults --seed 325752 --trials 16 --only 9` lost a job in this way.

**Cause.** A daemon synced only what it wrote itself.

**Fix.** `Directory::prepare` syncs every file and directory of the store, before it is served.

**Test.** `tests/bugs/cases/restored-store-is-lost-with-power`.

**Cost.** A daemon's start waits for that.
