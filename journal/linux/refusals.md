# When a refused call may return

**Problem.** A call that we could not honour failed, with a warning. A program that does not check it then gave a wrong answer with status 0.
Keyed segments, CPU limits, attributes and access lists were each found that way, one at a time.

| Option | What it does |
|---|---|
| Warn, and mend each as it is found | Leaves the next wrong answer to be found by a user |
| Halt at every refusal | Stops everyday programs, which probe for `io_uring`, `ioctl` requests and files under `/proc/self` |
| A list of refusals that change no result, each with its reason; halt at any other | Chosen |

The list is `crates/linux/src/table/harmless.rs`, from which the manual's table is made. It goes by the text of the warning, since refusals come
from the origin as well as from the table. A new or reworded refusal is thus off the list, and halts: the mistake is on the safe side.

A call that gives a handle, such as `msgget`, is listed, and those that use the handle are not. So a program that only probes goes on,
and one that overlooks the failure is halted at its next step.

Four refusals were too common to halt at, and not harmless, so they are now honoured: `getpgid` of a child, the program's own `setpgid`, `kill(0)` and `execveat`.

**What is a judgement.** Every `ioctl` request, `fcntl` command and socket option that we lack is listed, since on Linux too they depend on the file,
and licence checks try many. A program that relies on one without looking still gets only the warning.
