# Faults on separate machines

The self-checking guest of [the fault campaign](fault-campaign.md) ran spread over eight virtual machines of 2 cores, with
its launcher on a ninth, for 385 s at a time. `tessellate-faults observe` recorded it and asked for checkpoints throughout, and
`tessellate-faults check --faults` judged the record. One fault was injected every 21 to 25 s.

**All 63 faults ended in a finished job with a record that passed.**

| Fault | `58e5d7f` | `3d48032` | Stall, s |
|---|--:|--:|--:|
| Worker killed | 3 | 6 | 0.6-1.0 |
| Node killed | 4 | 6 | 0.7-1.2 |
| Power lost, with unsynced writes | 4 | | 1.4-1.9 |
| Back with an empty disk | 2 | 4 | 0.6-1.0 |
| Back with an old disk | 2 | 4 | 0.8-0.9 |
| Paused for 3 s | 2 | 4 | 2.9-3.2 |
| Paused for 13 s | 3 | 4 | 9.5-9.9 |
| Calendar an hour ahead, and back | 2 | 4 | 0.3-0.4 |
| Cut off for 3 s | 1 | | 4.6 |
| Cut off for 13 s: wholly, one way, from one node, or from the launcher | 7 | | 8.7-10.0 |
| Disk capped at 20 operations a second | 1 | | 0.2 |

The launcher's loss, full disks, damaged blocks, double failures and the two assemblers were tried on one host only. So were
the checks that need to see inside the nodes: that old threads stop first, that stores are private, and that no worker is left.

At `d3a126a` it ran again, on six machines for 215 s, and the record passed with 49 checkpoints traced. There were eight faults: two losses of
power, a kill, an empty disk, pauses of 3 and 13 s, a node cut off and a pair split. The longest stall was 10.4 s.
