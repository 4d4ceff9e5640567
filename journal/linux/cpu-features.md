# One CPU for a cluster of different ones

## The problem

A program asks `CPUID` once, picks its AVX-512 routines, and may then be moved to a node that has none. Even between two
nodes that both have it, Intel saves ZMM16-31 at offset 1664 of an XSAVE area and AMD at 1408.

## What the guest is told

| Option | Verdict (all reasoned about) |
|---|---|
| Demand identical nodes | Clusters are bought in batches. This is only the fallback, where `CPUID` cannot be trapped. |
| Mask features with `GLIBC_TUNABLES` | It steers only glibc, and assemblers run `CPUID` themselves. |
| Intersect every bit, less a list of known trouble | The next extension with new registers would pass, and be lost silently in a migration. |
| **Intersect a list of features that we know how to carry** | Chosen. |

Vendor, name and cache descriptions all come from the first node. glibc chooses by vendor which leaves to read for cache
sizes, so a blend would send it to leaves that are empty.

## A wrong guess: that trapping is free when nobody asks

The first version trapped `CPUID` whenever the machine could. The setting lives in a model-specific register, which the
kernel rewrites at every switch between a thread that has it and one that has not. In a virtual machine that is a trip to
the hypervisor. Measured with the `costs` example of `tessellate-sys` (three runs, shared Intel virtual machine):

| | µs |
|---|--:|
| Switch between two threads on one core | 1.8-1.9 |
| The same, with `CPUID` trapped for one of them | 8.5-8.6 |
| A trapped `CPUID` | 6.9-7.0 |

A guest thread that waits for a page or a futex makes two such switches, so each wait would cost 13 µs more. Now `CPUID` is
trapped only if the nodes differ. On like nodes the guest does see features that are not on our list. AMX, protection keys
and shadow stacks must be asked for from the kernel, and we refuse; a transaction aborts at any fault. APX has registers
that anyone can use, so it is always hidden.

## Registers

The portable form is Intel's layout, converted one component at a time by the offsets in leaf 0xD. It is checked before it
is loaded, since a failing `rt_sigreturn` cannot be recovered from.

`XSAVE` itself cannot be trapped, and writes all that the node has, hidden or not. So the sizes in leaf 0xD are the largest
of any node's. That keeps the write in bounds, but a thread that moves between a save and its restore would still read the
wrong offsets. The usual place is glibc's lazy binding, so where layouts differ the loader sets `LD_BIND_NOW=1`.

## What is still open

- No job has had Intel and AMD nodes at once, since we had no network between the two; that is tested on made-up CPUs.
  Registers have made the trip, though. A checkpoint taken on an AMD EPYC, of threads spinning with all 32 ZMM registers,
  four mask registers and the x87 stack in use, was resumed on a Xeon with all of them intact, and TLS and thread ids too.
  That took a build without the check in `carry_over`, which rightly refuses: the job had been shown AMD's features.
- Other users of `XSAVE`, such as glibc's slow path for TLS descriptors, are still exposed between unlike nodes.
- `RDTSC` reads the node's counter, and approximate instructions such as `RCPPS` round differently by vendor.
