# `busy-worker-is-taken-for-lost`

**Found by** a review, which looked for the cause of two healthy nodes that were lost: [while a program freed 200 GB](../scale/rehearsal-on-machines.md#the-silent-nodes), and [while 128 nodes loaded](../failures/recovery-on-128-nodes.md).

**Showed.** The threads that handle one worker's messages are held for 15 s. Its heartbeat goes on. It is reported as silent all the same, and the job goes back without it.

**Cause.** Only a handler reads a connection. A worker whose handlers all wait, as for the lock that a large `mprotect` holds, acknowledged nothing, so its peers accused it. It heard none of their
acknowledgements, so it accused them. And it passed on no heartbeats, so the nodes below it in the tree were overdue.

**Fix.** The thread that keeps a mesh's time asks the kernel whether a quiet connection has unread bytes. If so, this process is *behind*: it counts no silence there, and sends a sign four times a second
(`net/mesh/upkeep.rs`). Its heartbeat says so too, which excuses the nodes below it. A node that is paused or cut off sends no such signs, so it is lost as soon as before.

**Not shown.** That this was the cause of either loss. Neither has been repeated, and the case holds the threads with a tracer.

**Cost.** A worker whose handlers are stuck for good is given up after two minutes, and not after 8 s. Each quiet connection takes one more system call in each tick.

**Test.** `tests/bugs/cases/busy-worker-is-taken-for-lost`.
