# The coherence protocol

## The problem

One writer or many readers for each page, over TCP, with a round trip of 60 us to 1 ms. The protocol has to carry
runs of pages, survive any reordering between connections, evict under a budget, let an instruction hold several
pages at once, and be small enough to check exhaustively. The options below were weighed on paper, by counting
messages and states, before any code ran. Measurements are at the end.

## Decisions

**An extent is 64 pages, so a set of pages is one `u64`.** Every state is a bit mask and every message names an extent
and some masks. 512 pages would move more for each round trip, but needs eight words a set, makes a hot range land on
fewer homes, and gains nothing that asking for several extents at once does not.

**A blocking directory, with `Done`.** The home can forget a read as soon as it has forwarded it, which saves one
message in four. But then an invalidation can overtake the data, and the requester needs transient states to cope.
`Done` is off the fault's critical path, and with it the protocol needs no ordering at all, so bulk data can use a
second connection. Reads of one page still overlap, or 500 readers would take 500 turns.

**Every page has an owner, also while it is Shared.** The first design had plain Modified/Shared/Invalid with a `Shed`
transaction, in which the home decided whether a copy was the last. With an owner, the last copy is always the owner's.
Sharers then drop copies with no message, and handing a page over is just another node's prefetch. `Shed` went away,
and the futex queue got an obvious place to live.

**Blank pages.** First touch grants all untouched pages of the extent, with no frames and no data. What a blank page
holds is up to its mapping, so the same state gives lazily read file mappings, and `MADV_DONTNEED` is only "make it
blank again". The protocol knows nothing of mappings.

**Wanted pages may be refused by their holder.** Only the holder knows that it is using a page. I first allowed wanted
pages only where one holder had to be asked, thinking that a partial refusal would need undoing. It does not: a sharer
that let go has merely dropped a spare copy, and if a sharer stays, the requester becomes owner without the right to
write.

**Pins are ordered by extent, not by page.** My first plan had a stuck instruction pin its pages one by one in
ascending order. That deadlocks once requests carry read-ahead: page B can be busy as the wanted part of a request that
needs a lower page A, so waiting for B can mean waiting for A. Pinning all of one extent's pages in one request, and
extents in ascending order, has a two-line proof.

**Time is not in the protocol.** A hold is a pin that the driver releases late. The model checker covers every
possible hold by releasing at any moment.
