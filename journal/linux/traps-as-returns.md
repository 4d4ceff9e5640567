# How a trap becomes a return

## The problem

A guest thread runs natively on one of the worker's threads, and its faults and system calls arrive as signals. Serving
one means locks, allocation, the network and sometimes minutes of waiting. A signal handler is a poor place for that: it
starts on a borrowed stack with the guest's thread pointer in FS, so even `malloc` would scribble on the guest's TLS.

## Options

| Design | Verdict |
|---|---|
| Serve the trap inside the handler, on a large alternate stack | Reasoned about only. A thread that exits or migrates never returns from its handler, and the main loop is inside out. |
| Hand the trap to another thread | Measured for faults with a C probe: 73 µs against 5 µs, because idle cores wake slowly. |
| `ptrace`, or seccomp's user notification | Reasoned about only. The same wake-ups, twice for each call. |
| **The handler jumps back to the host's stack, and leaves the signal frame behind** | Chosen. `vcpu.run()` is a call that returns, and the runtime is ordinary Rust. |

The frame that the kernel wrote is the saved guest. `run` edits its registers and resumes with `rt_sigreturn`, which
restores the vector registers, the signal mask and the alternate stack in one step. Three things follow from that:

- **The handler needs no TLS.** The alternate stack is armed only while the guest runs (`SS_AUTODISARM`), and a frame
  records the stack's flags and address. So one test says whose signal it is, and the address finds the thread's state.
  The runtime's own faults, in `try_read`, land on its ordinary stack and cannot overwrite the saved guest.
- **A kick cannot be lost.** It is blocked in the runtime and unblocked by the same call that enters the guest.
- **Vector registers cost nothing until they are asked for.**

The first frame comes from a deliberate `ud2`. Building one by hand would mean copying the kernel's private format.

## Costs

`cargo run --release -p tessellate-sys --example costs`, three runs, on a 32-core Intel virtual machine with Linux 7.3.
Other work was running on it.

| Operation | µs |
|---|--:|
| Trapped system call, there and back | 1.14-1.58 |
| The same in a bare C handler, for comparison | 1.13-1.15 |
| Missing page: trap, install, resume | 3.6-3.8 |
| Fault inside `try_load_u32` | 1.4-1.5 |
| Get or set the vector state | 0.06-0.07 |
| One step with the trap flag | 12.3-12.5 |
| Make and drop a `Vcpu` | 9.5-9.6 |
| Copy out a page that is `PROT_NONE`, through `/proc/self/mem` | 2.1-2.2 |
| The start-up self-test | 270-480 |

A step costs ten times a system call, probably because the hypervisor intercepts debug exceptions. Emulating an access
will be cheaper than stepping over it.

## Traps do not scale within one process

I expected threads to trap independently. They do not: the kernel takes one lock for the whole process to queue a signal,
to take it, to change the mask and to re-arm the stack. A C probe whose threads do nothing but trap shows what our two
choices add (µs a trap, two runs, the same shared machine):

| Threads | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| No change of mask, no disarming | 1.1, 1.2 | 3.0, 3.2 | 5.7, 6.3 | 7.9, 12.8 |
| Disarming only | 1.2, 1.6 | 2.4, 3.0 | 4.7, 7.5 | 17.1, 17.2 |
| Blocking the kick only | 1.2, 1.2 | 2.2, 3.4 | 9.2, 10.6 | 20.0, 21.5 |
| Both, as we do | 1.2, 1.2 | 2.5, 3.8 | 7.1, 7.5 | 20.2, 23.2 |

So a node takes about 350,000 traps a second, whatever its cores; more than eight threads were not measured. Giving up
both choices would roughly double that, and would bring back `EINTR` in the runtime and a race at each entry. The job that
we aim at takes about 10,000 faults a second on each node, so I kept them. A guest that reads the clock in a hot loop on
every thread will meet this ceiling, and the cure for that is [a vDSO of our own](../one-node/one-node-costs.md), which does not
trap at all.

## What the kernel and the CPU do behind our back

- Entering a handler clears the direction flag and resets MXCSR, but leaves alignment checking on. We clear it.
- If the guest calls system call number -512, the kernel takes that for its own "restart" code and edits the frame. We
  take the number and the address from the signal's details.
- `int 0x80` is trapped like `syscall`, with 32-bit numbers: its `exit` is our `write`. It is reported as an exception.
- While stepping, `pushf` would store our trap flag. Mending the word afterwards is too late, since the page may have left
  the node by then, so `step` does that one instruction by hand.
- `UFFDIO_COPY` refuses a range that crosses a change of protection. The window halves the range until it fits.
- Under `ulimit -s unlimited` the kernel loads libraries inside the window. The daemon lowers that limit for its workers.
