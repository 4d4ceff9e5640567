# Attacks on the fixes to progress

**What held.**

- Outages of the whole network, of 5 to 7.3 s, lost no node.
- After a daemon in another pid namespace was killed, threads ran again in 7.9 and 8.2 s, with a heap of 200 MiB. That leaves under 2 s of `RunsAgainSoon` for loading.
- Messages that are put off may overtake each other, as the protocol and the simulator allow.
- A frozen disk under files that the program has written and left alone holds no thread.

**What broke.** [One stuck call held every thread](bug-stuck-call-holds-every-thread.md), [a stop waited for ever](bug-stop-waits-for-a-stuck-disk.md), and the wait
for half an interval [could prevent every checkpoint](bug-frequent-failures-prevent-checkpoints.md). `stuck-file-server-holds-every-thread` is open.

**Changed tests.** None. `recovery-limit-is-reset-by-an-empty-checkpoint` allows eight recoveries, and a node of last resort is left out after six.
