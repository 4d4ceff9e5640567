//! A line has one writer or some readers, whatever happens to its page.

use tessellate_protocol::coherence::Goal;
use tessellate_protocol::mapping::Request::{Exposed, Protect};
use tessellate_types::Access::{Read, Write};
use tessellate_types::Prot;

use super::{P, P_AND_Q, Q, Scenario, prefetch};
use crate::coverage::Mark::*;
use crate::model::Fate;
use crate::model::program::Op::{Change, Increment, Load, Swap, Wide};
use crate::model::program::{announce, join};

pub fn all() -> Vec<Scenario> {
    let kept =
        |name| Scenario::new(name, 2, &[P, Q]).first(0, [Swap(P, 0), Swap(Q, 0)]).borrowing([]);
    vec![
        kept("lines-for-readers-and-writers")
            .thread(0, [Load(P), Increment(P)])
            .borrowing([])
            .thread(1, [Load(P), Increment(P), Load(P)])
            .borrowing([])
            .total(P, 2)
            .reaching([LineRecalledBeforeUse]),
        kept("lines-that-are-guessed")
            .thread(0, [Increment(P), Load(Q)])
            .borrowing([(Q, Read)])
            .thread(1, [Increment(Q), Increment(P)])
            .borrowing([(P, Write)])
            .total(P, 2)
            .total(Q, 1)
            .reaching([LineRefused, LineUsed]),
        kept("two-lines-in-both-orders")
            .thread(0, [Wide(vec![(P, Write), (Q, Write)])])
            .borrowing([])
            .thread(1, [Wide(vec![(Q, Write), (P, Write)])])
            .borrowing([])
            .total(P, 2)
            .total(Q, 2)
            .reaching([TwoLinesPinned, NeedRefused]),
        Scenario::new("lines-beside-pages", 2, &[P, Q])
            .first(0, [Swap(P, 0), Swap(Q, 0)])
            .wanting(P_AND_Q)
            .thread(1, [Increment(P), Increment(Q)])
            .borrowing([])
            .thread(1, [Increment(P)])
            .thread(0, [Load(Q)])
            .total(Q, 1)
            .total(P, 2)
            .reaching([PageKept, KeptPageClosed, NeedRefused]),
        kept("lines-of-a-thread-that-moves")
            .disturbed(prefetch(0, Goal::Adopt))
            .disturbed(prefetch(1, Goal::Adopt))
            .thread(0, [Increment(P)])
            .borrowing([])
            .moving_to(1)
            .total(P, 1)
            .reaching([KeptPageClosed, NeedGivenUp]),
        kept("lines-beside-a-futex")
            .thread(0, join(P))
            .borrowing([])
            .thread(1, announce(P))
            .borrowing([])
            .reaching([KeptPageClosed, LineUsed]),
        kept("lines-in-a-protect-and-a-discard")
            .thread(1, [Increment(P), Increment(P), Load(P)])
            .borrowing([])
            .thread(
                0,
                [Change(Protect(P.page().span(), Prot::READ)), Change(Exposed(P.page().span()))],
            )
            .reaching([LineRevoked, KeptPageClosed, AccessRefused]),
        kept("lines-across-cuts")
            .rounds([Fate::Committed, Fate::Committed])
            .thread(1, [Increment(P), Increment(P)])
            .borrowing([])
            .total(P, 2)
            .reaching([LineCameBackForCut, LineWrittenWhileSaving, SnapshotReused]),
        kept("closing-across-a-cut")
            .rounds([Fate::Committed])
            .restarting_with([u32::MAX])
            .thread(1, [Increment(P)])
            .borrowing([])
            .thread(0, [Increment(P)])
            .total(P, 2)
            .reaching([KeptPageClosed, PreservedBeforeChange]),
    ]
}
