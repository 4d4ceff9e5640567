# Plain etcd, metrics, and vendors' kernels

A list of known bugs had these as a hole and as a loss. Neither has a case, and this is why.

## `etcd://` is plain HTTP, and `--metrics` has no password

No promise is broken, and neither is on unless the user asks for it.

- By default the record is a private file. `etcd://` names a server that the user has chosen, and such a server speaks only plain HTTP: it gives every key to whoever connects, whatever its client does.
  `etcds://` uses TLS and a client's certificate, and never falls back. `crates/record/tests/record/etcd.rs` tests that.
- Sealing the record needs a secret that every machine which may resume has. Under Slurm and ssh each launcher makes a new key, and etcd is for jobs that can lose the launcher's machine and disk. So there is none but the certificate.
- To refuse `etcd://` would break what the last release documents, and gain nothing on a network that is private.
- `--metrics PORT` listens on 127.0.0.1. It has counts and states, and none of the program's data, arguments or environment.

## Ubuntu's 6.8 and RHEL 9 may skip a flush of the TLB

**This has no verdict.** A second search found one `arch/x86/mm/tlb.c`, in `NVIDIA/NV-Kernels` at ae46c2ce, whose branches follow Ubuntu's. It has both the change that brought the bug (`should_trim_cpumask`) and
the fix, in the order that works: `LOADED_MM_SWITCHING` is stored before `tlb_gen` is read. So a vendor did copy the change, and some builds may have had it without the fix. Which ones could not be learnt, nor which series that file is of. Nothing was found for RHEL 9.

| Option | Why not |
|---|---|
| Refuse those series | That refuses most clusters, on no evidence |
| Try the kernel at start-up | The window is a few instructions of a context switch. No short trial shows that it is absent |
| Close the window ourselves: after each shootdown, a `membarrier` and then a second flush | By reading, that works for our own shootdowns. It triples their interrupts, cannot be tested without such a kernel, and leaves the kernel's own flushes, which break native programs too |

The manual says that those kernels are accepted, and to ask the vendor.
