# `call-waits-behind-a-stuck-cut`

**Found by** the model that fixed [`file-server-sticks-in-the-midst-of-a-cut`](file-server-sticks-in-the-midst-of-a-cut.md). This is what is left of that.

**Showed.** A server stops in the midst of a cut. The threads are let go, but one that then looks at a file on a sound disk waits until the server is back. So do most calls that the origin serves.

**Cause.** The cut holds the ledger across its lookups, and calls are held for as long as it lasts.

**Open.** A fix is left to try: gather all that the cut needs first, under no lock, and change things after. It has not been built, since over ten kinds of lookup lie between the cut's changes. Letting mere looks pass the cut would not do: even a failed `access` is noted in the ledger.

**Test.** `tests/bugs/cases/call-waits-behind-a-stuck-cut`.
