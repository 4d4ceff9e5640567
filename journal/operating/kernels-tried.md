# What was run on each kernel

[The list of what we need](../../docs/installing.md#kernels) comes from reading our code, and the versions mostly from Linux's manual pages. `scripts/in-kernel` runs any command under
one of Debian's kernels, in QEMU, and `scripts/test-package` uses it to install and use the package on Debian 11, with glibc 2.31.

| Kernel | What was run |
|---|---|
| RHEL 8.9, **as a mock** | A filter on 7.3 hides what its headers lack. The conformance guests on four nodes, and what the next row has. That shows nothing of Red Hat's own write-protection |
| 5.10.223 | The memory tester for 10 s, a child, and the stand-in assembler through a killed node and a stop, on three nodes (`scripts/campaign-sites kernel`). Of 207 conformance runs on four nodes, 193 passed, and 14 ran out of their minute in the emulator. Nine of those ten guests passed on two nodes when given longer. `restored` passed only with its timer at 200 ms and not 5 |
| 6.1, which has none of the last four options | The 96 conformance guests that link dynamically to glibc, on one node and spread over four. 188 runs passed. Four ran out of their minute in the emulator, and passed when given longer |
| 6.12, which lacks the last two | The same on one node, and four runs on four nodes, all of which passed. Three other runs on four nodes ran out of time. Their two guests have [since passed](../reviews/suspicions.md#three-guests-that-timed-out-on-linux-612) there, but with fewer forced moves: at one every 2 ms the emulator gets nowhere, on 6.1 too |
| 6.18 | The timings in [Speed](../../docs/speed.md), and those of the first version on separate machines |
| 7.3 | All the tests, and the timings that were taken while developing |

An emulator is a poor place to find races. The litmus tests and the fault campaign have not been run on an old kernel.
