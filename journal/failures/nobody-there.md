# With nobody there

The promise check passed because its operator mended each fault within seconds, and then typed `join` and `resume`. Without that operator, 659e4096 gave no wrong answer, but often lost the night.
All figures are from `scripts/campaign-night` or its forerunner: four to eight machines as namespaces of one host, a guest that mostly sleeps, and one run at each site. Trust the ratios more than the seconds.

| What happens | At 659e4096 | Now | By which change alone |
|---|---|---|---|
| No packets for 100 s | Halts after 93 s | Stands still for 101 to 102 s | The vigil |
| A node that the heap needs reboots for 30 s | Halts after 10 to 22 s | Stands still for 32 to 33 s | The vigil |
| A node is paused for 12 s | Still out after two minutes | Back 15 to 21 s later | The steward |
| Three reboots in turn | One node, and no checkpoints | All four, 8 to 14 s after the last | The steward, and the borrowed store |
| `srun`'s or `ssh`'s connection is reset | The node is lost | Nothing is lost | The lifeline |
| SIGTERM 30 s before a machine goes | 50 s of work undone | None, and 1 to 2 s of standing still | The lifeline |
| The launcher's machine is lost | Stays halted | Runs again in 36 to 38 s, or 58 s under Slurm | The deputy |
| A worker is killed every 25 s | 24 to 27% of the work kept | 80% | The interval |
| Two machines flap, four times each | 8 rollbacks, 76 to 84% of the pace | 6, and 93 to 95% | Rests |
| One worker of four runs a tenth of the time | 13% of the pace | 89 to 106% | Echoes |
| One link loses 5% of its packets | 27 to 31% | 96 to 107% | Echoes |

The floor for the first two is the outage itself.

## The lifeline

Four needs had one cause: between epochs, nothing joined a launcher to a daemon but the pipes of `srun` or `ssh`, and standing nodes had not even those.

| Option | Why not, or why |
|---|---|
| Ask each store now and then | A warning would wait for the next question, and no daemon could miss its launcher. |
| Carry signals on the epoch's control connections | They go over the tree, and do not exist while a node is out or the job waits. |
| **One silent connection to each daemon** | It costs the launcher a thread and two descriptors for each node. The kernel's keep-alive tells a lost machine from a paused process, and an orderly close tells a killed launcher from both. |

## Waiting

The job waits only for nodes that have been members and missed the last roll call. Waiting for any absent node would make damage to both copies wait for ever on a spare that is down.
A command that someone has just typed still gives up after a minute, since a mistyped host should be reported.

The first version went on as soon as one of several restarted daemons answered, and so ran on two nodes of three for 45 s. An older test caught that. Daemons that are started together are now waited for together.

## Taking nodes back

Starting a new daemon at once would often hire a machine in the midst of its shutdown, and pay for a second rollback. So it waits for the node's rest.

`join` on a job with one machine used to go back to the last checkpoint. Done unasked, that could undo hours, or halt a job that has since used a socket. So the newcomer's store is taken into use first, as a mended one is, and holds the second copy.
A store that has been dismissed in the same epoch must not be borrowed, since the dismissal may arrive late.

## The deputy

| Option | Why not, or why |
|---|---|
| Start `resume --standby` on a node with every job | It takes over from a launcher that is paused for 6 s, which had cost nothing, and brings back a job that was ended with `kill -9`. |
| **Start it only when a lifeline breaks without closing** | No process exists until then. It is slower, 37 s against 15, since it first makes sure that the record stands still. |

A deputy that nobody knows of is a danger: the user gives the command again, the shell empties the output, and the command is refused while the job writes on into the hole. So a deputy gives way, and the restore brings the output back.
For the same reason there is none for piped output, which would be released with no reader. Nor is there one before the first checkpoint, when nothing holds the job to the inputs that it began with.

It first knew the job's output by its inode. But a takeover may put a new file there, so the loss of a second launcher's machine ended the job. The unattended promise check found that. It now knows the file's directory.

It could use the daemons that are already running, and so need no ssh between the nodes. That was not tried.

## The interval

It is Young's period, from the last checkpoint's cost and the mean time between the last four failures, and never longer than it was before. Failures within 10 s are one, or a single bad minute would pass for a rate.

## Slow nodes

A node's share of the CPU does not show a bad link, and at a barrier all nodes look equally idle. So the launcher times an echo from each worker. A sound node answered in 0.2 to 0.9 ms on average, the throttled one in 40 ms, and the one that lost packets in 7 to 16 ms.

The first rule drained any node that was five times as late as the others for 30 s, and kept it out unless the job became slower. With eleven scenarios on three cores, it drained six nodes that nobody had touched.
They shared one overloaded core, and were 9 to 18 ms late. Some of those jobs did become quicker, but one did not. Now the job must also have lost 30% of its pace, or the node is watched for longer, and it is taken back unless the job gains 20%.

On 32 virtual machines that rule still drained two sound nodes from a gathered job, each at a cost of over 20 s. They held no thread, and answered in 22 and 45 ms because they were idle. The program's own phases passed for the loss of pace, and for the gain.
So a node must also run threads and move pages, and be late for a minute. Pace is only weak evidence.

The guest sleeps, so it loses nothing with a node. One that computes would keep three quarters of its pace on three nodes of four.
A CPU that only has a slow clock answers on time, and is not found. A node whose memory the heap needs is named, and keeps its threads.

## The hour

`hour bases=24000 seed=4104 options=--placement=spread` ran once, with 32 nodes on two cores of a busy host, shortly before lent lines became the default.
With 29 faults it took 3,674 s, and ended on all 32 nodes. Without faults one repeat of its 39 took 92 s before and 78 s after. So it kept **83% of the better pace**, and 97% of the worse.
Its contigs have yet to be compared with a native run's.

| Fault | Until threads ran again | Until the node was back |
|---|--:|--:|
| A worker is killed | 2 s | at once |
| A pause, cut or reboot of 20 s | 10 to 11 s, of which 8 are the lease | 26 to 40 s; four times, 73 to 339 s |
| SIGTERM, and a reboot 20 s later | 3 s, with nothing undone | 45 to 58 s |

`auto` learned from the first failure, and then committed about every 11 s. The delay for a node's growth only lengthens the usual interval, which Young's period replaces when it is shorter.
The first fault came before any checkpoint, and cost 70 s. That is most of why an earlier run of five minutes kept only 69%. Nothing in recovery was changed since.

Three ways to time the run without faults more cheaply were tried:

| Option | Outcome |
|---|---|
| A smaller genome, and bases for each second | Wrong: it gave 49%. The stand-in waits for its graph to come from memory, so pace falls with size, and more with 32 copies of the graph on two cores. Spread, 93,000 bases went at 164 a second; natively, 12,000 went at 777 |
| Automatic placement on two cores | Of two short runs, one ended on one node and one on 32. That factor of two hides what faults cost. The hour with default options has not been run |
| **The same reads, repeated** | Chosen. With `--min-count` raised to match, the graph is the same |

## A crowd under constant checkpoints

A trial of the promise check (seed 174793, number 6, unattended) broke `no-hang`: 1,024 threads made no step for 130 s after a recovery, with `--checkpoint-every 200ms --split-at-random --visits random` on a host with twice as much load as cores.
The step then came, and was right. There were 75 checkpoints in 100 s of that. One repeat of its plan passed, with up to 10 s for a step between faults.

| Steps in 15 s, four nodes on one busy core, one run each | |
|---|--:|
| None of those options | 16 (17 at bdc411c0) |
| Checkpoints every 200 ms | 8 |
| With random splits; with random visits | 5; 4 |
| All three | 3 (2 at bdc411c0) |

Each pause cancels every futex wait, and each thread then needs a core and a message to wait again. Our guess is that this took the whole 200 ms. It is not proven, and not mended.
