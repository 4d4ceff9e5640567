# Whole writes

## The problem

Held output and replayed input were streams of bytes. Linux promises more: a write to a file or a terminal is one step, and so is one of up to 4,096 bytes to a pipe. Programs rely on it without knowing.
Three cases showed wrong answers with status 0, two of them with no fault: [in a log](../bugs/held-file-mixes-threads-writes.md), [beside standard error](../bugs/standard-error-tears-held-lines.md) and [in the input](../bugs/piped-input-cuts-whole-records.md).
Reading found more places that cut: loans joined a node's writes into runs of 1 MiB, and the archive, the refill of a log, the copy of standard error and the relay of commands each had a size of their own.

## The design

`streams/borders.rs` is the one list of where a stream may be cut. Small writes share a piece of up to 4,096 bytes, so it takes at most 8 bytes for each 2 KiB. It is spooled, saved and archived as the stream is.

| Step | Option | Verdict |
|---|---|---|
| Learning the borders | Cut at the ends of lines | Wrong for binary records, and for a batch of lines. It serves only for what older formats have held |
| | Make the program's pipe one of packets | The program sees `O_DIRECT`, a reopened `/dev/stdout` lacks it, and a long write still mixes |
| | The program's writes go straight to the spool | **Taken.** A wait for room is now one that a cut can interrupt, and a loan's bytes never wait |
| | For commands, take the pipe's buffers one at a time | **Taken.** Linux keeps each small write in one buffer, and `splice` into a pipe of one buffer moves exactly one |
| Releasing to a pipe | One `write` of 4,096 bytes at a time | Whole, but `head` could leave between the parts of an output that fits its pipe |
| | One `write` of a pipe's size, if that is empty | As before. Another writer can get there first, and the write is then cut at a page |
| | Fill a pipe of our own with pieces, and `splice` it | **Taken.** It moves as many whole pieces as fit, in one step, and never waits |
| Beside standard error | Standard error waits for the whole release | As in one native pipe, but the launcher's own messages would wait minutes for a slow reader |
| | It waits only within one write (`hostfs/floor.rs`) | **Taken.** The same floor keeps threads out of a write that a checkpoint has interrupted |
| Replaying input | Fill the pipe with whole writes | It can then hold more than the real one ever did, and a read with a buffer that was large enough is cut |
| | One look at a time, into an empty pipe | **Taken** |

A long write to a held output is collected before it is added. To add it in chunks would let a checkpoint end in its middle, and the same thread's next line on standard error would land there.

## The test

`cli/whole_writes.rs` runs one program natively and as a job: into a log, a pipe, a socket and a terminal, beside a stranger's writes, with records of up to 1.5 MB from up to eight threads, through a kill and a stop. It does the same for input.
Once it waited for each rollback, it found an older bug: a line of over 1 MiB on standard error was not found again behind another's write, so it was not noted, and came twice.
Its first version expected a socket to keep a writer's records apart for its reader. Linux does not: 1 read of a native run was cut.
