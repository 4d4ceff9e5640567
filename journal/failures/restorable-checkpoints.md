# A checkpoint that is confirmed must restore

## The problem

A full socket pair made a confirmed checkpoint useless. Linux checks a socket's limit before each piece of a write, so writes of
32 KiB put 229,376 bytes where our single write could not. The job learnt that only when it needed the checkpoint, and the one
before had been discarded. The fix for that case is to double the limit while the socket is refilled. The question was how to find the others.

## Failing the checkpoint instead

- **Restore every checkpoint as a trial.** This is the only real proof, but it writes every file again, and cannot take locks that the
  running job holds. It was not built.
- **Keep older checkpoints to fall back on.** Output has been released and undo records discarded by then, so they are of no use.
- **Rehearse what is cheap, and check the conditions of the rest** (chosen). Each pipe and socket pair is made once during the save,
  by the code that a recovery uses. For the rest I went through every step of a restore that can fail. A checkpoint now fails if a written
  file's directory is not writable, or if an open file could not be opened again by its name.

Two more came from that list. An input that the job had closed, and that somebody then changed, spoilt every later checkpoint. It
is now recorded as it is at each save, since a program that was never restored would meet the new one too. And a program that used up
all descriptors left the launcher none, so some are kept back.

This is less than a proof. A disk can fill, or another process take a lock, between a checkpoint and its use. Memory is not rehearsed.

## A one-shot watch that has fired

The kernel adds errors and hang-ups to any watch, so one that had fired came back half armed, and fired again. Making it fire once during the
restore works only if its file is ready. Filtering its events would still leave the set readable. So it is not given to the
kernel at all. It waits in a table of ours until the program arms or removes it.

## A guest that holds every kind of state

The campaign's guests had missed all this because each uses a few kinds of state, in their usual condition. `tests/inventory` keeps
thirty items of random kinds, two of them with up to 2,000 parts. It writes down what it can observe of each, and looks again for as long
as it runs. So it needs no model of Linux and no word of when a restore happened, and it must pass natively too.

Listing what can be observed found more than running it did. These were fixed before it first ran: `F_GETFL` and
`/proc/self/fd` changed after a restore; a pending `ECONNRESET`, a datagram socket's shutdown and a lone packet's boundary were lost; a memfd's seals
depended on a writable descriptor; and an open file that somebody had renamed came back without a name. Running it found four more:

- The process group and session changed at a resume. They are now the first launcher's, as the pid is. The parent's id is not
  compared: it can change on Linux too, and a program that signalled a remembered one might hit a stranger.
- For an ordinary user, saving a file of mode 0 changed its time of change, because we widen the mode to read it. Root never needs to, and
  the campaign runs as root. The program now sees neither the wider mode nor the new time.
- A memfd could be sealed against writes while it was mapped for them, which Linux refuses. The job halted when the mapping was saved.
- A resume without the undo log lists files to remove, and names with spaces or odd bytes could not be read from that list. They are now quoted.

My first version observed the crowded items in turn with the others, and made as few as 60 steps in about 15 s. They now have threads of their own.

Waiting datagrams still delay a checkpoint. `SO_PEEK_OFF` could read them, but as I understand the kernel it skips an empty datagram that has been
peeked at before, and a delay is better than a loss. An edge-triggered watch may still fire once more, which such programs must bear anyway.
