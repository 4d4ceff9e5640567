# One binary for old systems, and a doctor

## The C library

`cargo build` on Debian 12 gives a binary that Debian 11 refuses: it asks for `GLIBC_2.34`. Clusters are usually older than that.

| Option | Verdict |
|---|---|
| **Static glibc** | One flag, and no other toolchain. The allocator and `memcpy` are the ones that everything was measured with |
| Static musl | Not tried. It has another allocator, and workers allocate from many threads |
| Dynamic, against an old glibc | Not tried. It keeps the host's name services, but needs an old root or another linker to build |

We feared for the guest's clock, since the host's vDSO is found by `dlopen`. That works in a static glibc: 30 ns a reading, against 37.

What did break was names. On Debian 11 with `libnss-myhostname`, looking up a host that was not in `/etc/hosts` **aborted**: a static glibc
still loads the host's plug-ins, and they bring the old libc with them. Now the binary keeps to the two that are built in.
The price is that NIS and LDAP names do not resolve. `scripts/test-package` has that plug-in installed.

The static binary passed all 816 conformance tests. It was timed in turn with the dynamic one, on a host with a load average
near 100, so only a large difference would show:

| CPU seconds: median (range) | Runs | Dynamic | Static |
|---|--:|--:|--:|
| 500,000 trapped calls and 5,000 mappings | 20 | 0.85 (0.83 to 0.90) | 0.86 (0.84 to 1.13) |
| The same, at a busier time | 5 | 0.87 (0.84 to 1.14) | 1.16 (0.85 to 1.21) |
| zstd, spread over four nodes | 5 | 2.35 (2.22 to 2.51) | 2.23 (2.19 to 2.61) |
| Starting four nodes | 5 | 0.08 | 0.08 |

## Old kernels

Hiding features from a new kernel would test our fallbacks, but not the old kernel's bugs. So `scripts/in-kernel` boots Debian's own, with the host's
files over 9p. Under nested KVM it printed nothing in 100 s, so it emulates.

That is slow, and the host was overloaded. Our first attempt on 6.1 ran three tests at a time, and 9 of its first 15 failed. We stopped it before it said why;
three of them then passed alone, in 7 to 12 s, and all that failed beside it on 6.12 were time-outs. We blamed the emulated clock, but changing it made no clear difference. With one
spread test at a time and a quieter host, four of 192 still ran out of their minute: `spawn`, `signal_order` and two cases of `map_file_races`.
Alone and with no such limit they passed, in 44 to 127 s. The two `large_fresh` runs and the `churn::madvise` that timed out on 6.12 were [looked into later](../reviews/suspicions.md#three-guests-that-timed-out-on-linux-612).

The code needs only 5.11. We say 6.1 because Debian 11 and 12 have nothing in between to boot.

## The doctor

It could have been a script over ssh. Instead it starts the daemons that a job would, and asks them, so it meets the same limits, cgroups, addresses,
firewalls and encryption, and works alike for Slurm, ssh and standing nodes. The kernel is tried in a child, so that a crash cannot take a
store with it. Every pair is dialled, up to 33 nodes, but only a ring is timed: all 992 links of 32 nodes, one at a time, would take five minutes or more.

Its thresholds, 2 ms and 50 MB/s, are twice as bad as the network of [the main job](../scale/main-job.md). They are a judgement, not a measured cliff.
