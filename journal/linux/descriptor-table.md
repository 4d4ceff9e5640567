# One descriptor table, at the origin

## The problem

Any thread on any node may use any descriptor, and Linux promises a lot about what they share: the lowest free number,
one offset for all duplicates, whole appends, locks, and the same again with child processes. Only the launching machine
is known to have the files at all.

## What we chose

Every call on a file goes to the launcher, where each guest descriptor leads to a real one. The launching machine's
kernel is then the one authority for offsets, flags, permissions and locks, and a real child shares them for free.
Guest numbers, the working directory and the umask are ours, because the launcher has its own, and so does each child
between `fork` and `execve`.

We only reasoned about the alternative, which is to open files on each node and keep offsets coherent. It needs a shared
file system with close-to-open surprises, a protocol for offsets, and still the origin for pipes and terminals. It also
gives every node a way to write, and a checkpoint has to fence each of them. Now all real changes are made in
`origin/src/files/changes.rs`.

## What it costs

One round trip to the launcher for each call, and one more for each further MiB. On top of that comes the origin's own
time, below: medians of 5,000 calls in two runs, on ext4, while the 32-core machine was shared (load average about 20).
`crates/origin/tests/files/cost.rs` repeats it.

| Call | Served | Median |
|---|---|--:|
| `lseek` from the current offset | on the thread that received it | 0.6 µs |
| `pread` of 4 KiB in the page cache | the same | 1.3 µs |
| `lseek` to the end | on a pool thread | 56 µs |
| `fstat` | the same | 58-59 µs |
| `pwrite` of 4 KiB | the same | 60-66 µs |
| A write that can be cancelled | the same | 53 µs |
| `stat` of a path four names deep | the same | 61-82 µs |
| `pread` of 1 MiB | the same | 135-156 µs |

The two `lseek`s do the same work, so nearly all of a small call is the hand-off. (The test's own thread is woken for the
reply, so these rows hold two wake-ups, of which the launcher pays one.) That is why calls that cannot wait skip the pool.
A read qualifies if it is small and a `RWF_NOWAIT` probe finds its last byte cached. The probe is only a hint: doing the
read itself with `RWF_NOWAIT` can return a part, and then threads that share the offset would get broken runs. Writes never
qualify, since the kernel may throttle them, and the receiving thread carries other nodes' calls too.

The round trip will dominate between machines. ABySS makes 3.0 million `lseek` calls, which at 1 ms each is 50 minutes
of waiting.

## Cancelling a call that blocks

Migration needs a blocked thread back, with its call done once or not at all.

- **`poll`, then the call** was the first plan. It fails when another process takes the data between the two. It also has
  no form for opening a FIFO or waiting for a lock, and `poll` waits for ever on a descriptor that `read` would reject.
- **`O_NONBLOCK`** would change the terminal or pipe for every other process that shares it.
- **A signal to the pool thread** (chosen; the other two were only reasoned about). The kernel already promises that
  `EINTR` means no effect, for every kind of wait. A single signal can land just before the call, so it comes from a
  timer that repeats every millisecond, from the cancel until the call returns. Making the timer for each call does not
  show in the table.

A pipe that took part of a write reports the count. The thread keeps it, and goes on from there on its next node.

## Transfers of more than a message

Sending chunks as separate calls would let two threads that share an offset interleave within one `write`. Collecting
every transfer at the origin would hold up to 2 GiB for each thread. So a long transfer first moves the real offset over
its whole length, which is atomic even against real children, and then works by position. Only a long append is collected.

If the guest's buffer turns out to be bad, the bytes go back: into the offset for a file, into a small queue for a pipe.
Checking the buffer first would tax every good read. Another process on the same pipe, and `epoll`, do not see that queue.

## `/proc/self`

To the kernel it is the launcher. Matching prefixes is not enough, since `/dev/stdout`, any user's link and a relative path
all lead there. So the origin walks each path with one `readlink` for each name. If the walk never enters what we make up,
the kernel gets the original path, so the walk can never cause a subtly different answer for ordinary files.

## Shared mappings of files

Such a mapping is a copy in guest memory, so `read` and `write` on the same file would silently disagree with it. The origin
remembers which inodes have been mapped shared, and hands back any call that touches their bytes. The caller saves just
those bytes, repeats the call, and patches the mapping. Other files pay one hash look-up. Other processes see the stores
only after `msync`, `fsync`, `munmap` or exit.

## What could bypass it later

Runs of small calls have since been moved to the node that makes them: see [lending-files.md](../one-node/lending-files.md). That leaves:

- Asking for the next chunk while the last is being copied.
- Where nodes do share a file system, reading a claimed range directly, after checking the inode. The claim is already
  separate from the data.
