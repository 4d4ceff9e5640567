# Starting and ending a job's processes

## The problem

A node has one port but may run workers of several jobs and epochs. No process may outlive its job, whatever is
killed or paused. And when a job halts, the user should get one line that names the cause, though one death breaks many
connections. The choices here were reasoned, and then checked by the tests in `crates/tessellate/tests/cli`.

## One port

| Option | Trouble |
|---|---|
| The daemon relays messages | Two more wake-ups in every hop of a fault |
| Each worker listens on its own port | Firewalls; and strangers reach the process that holds guest memory |
| **The daemon authenticates, then passes the socket and its keys** | The cipher's state must be able to move (see `transport.md`) |

Strangers then cost only the daemon anything: at most 512 descriptors, for 10 s each. The oldest is turned out to make
room, rather than the newest refused, so idle connections cannot keep a peer out. A flood of 512 new connections within
one round trip still can; the peer then tries again for a minute.

## Nothing left behind

A child that watches a pipe for its parent's death does not notice while it is stopped. So each child asks the kernel for
`SIGKILL` when its parent dies: a local daemon when the launcher does, a worker when its daemon does. A remote daemon
kills a worker that has had no control connection for 15 s, and TCP keep-alive closes one whose machine vanishes.
Nodes have their own process groups, or Ctrl-C would kill them before the guest could handle it.

## Naming the cause

At first a worker that lost a peer reported a failure and exited. Its exit was then a loss to others, and the launcher
had to sort a cascade: blame whoever went without a word, or else the first to speak. But reports from different nodes
race, so "first" could be a bystander. Now such a worker reports the loss and stays, stalled. Only the true cause
exits. The launcher waits briefly for its reason, and otherwise asks its daemon how it ended.

Silence is counted in the launcher's own one-second ticks. Against a clock, a launcher that had been stopped for half a
minute would wake to find every node overdue.

## Start-up time

The launcher opens each local daemon's port itself and passes it down, so it never waits to hear a port number.
`tessellate run --nodes N -- true`, from start to exit, median of five on a busy 32-core machine:

| Nodes | 1 | 4 | 32 | 200 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Seconds | 0.01 | 0.04 | 0.18 | 0.72 | 3.1 |

The launcher then talked to every node itself. For the tree that replaced that, see `many-nodes.md`.
