# `childs-keyed-segment-halts-the-end`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** a forked child makes a keyed segment, which nobody removes. The program does all its work and exits. The job then halts with 125, "leaving the segment ... (Errno(13))", and output that was held for a pipe is not given. 0.2.0 gives 0. So it is if the program has made a segment `PROT_NONE`, or has detached it by `munmap` (Errno(14)).

**Cause.** crates/linux/src/memory/segments.rs, `leave`: it reads the bytes through the ending process's own mapping, which needs that to be a holder and readable. Only read.

**Fix.** A segment says where the job's own process has its bytes, and those stay mapped for as long as it has a key, whoever unmaps them. The end reads them there, whatever their protection.

**Cost.** None.

**Test.** `tests/bugs/cases/childs-keyed-segment-halts-the-end`.
