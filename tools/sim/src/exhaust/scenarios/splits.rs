//! Every plain access is a delegation that asks for its word. A `Wide` one needs the whole page.

use tessellate_protocol::mapping::Request::{Exposed, Protect};
use tessellate_types::Access::{Read, Write};
use tessellate_types::{Addr, Prot};

use super::{P, Scenario};
use crate::coverage::Mark::*;
use crate::model::Fate;
use crate::model::program::Op::{Change, Increment, Load, Wide};
use crate::model::program::{announce, join};

/// In the other part of `P`'s page.
const BESIDE: Addr = Addr(P.0 + 8);

fn written(name: &'static str, nodes: usize) -> Scenario {
    Scenario::new(name, nodes, &[P]).first(0, [Increment(BESIDE)]).borrowing_words()
}

pub fn all() -> Vec<Scenario> {
    let page = P.page().span();
    vec![
        written("one-word-wanted-twice", 3)
            .thread(0, [Load(P)])
            .thread(1, [Increment(P), Increment(P)])
            .moving_to(2)
            .thread(2, [Load(P), Increment(P), Increment(BESIDE)])
            .total(P, 3)
            .total(BESIDE, 2)
            .reaching([
                DelegationRanOnBorrowedWord,
                ReclaimOvertookWord,
                DelegationLoadedFromWholePage,
            ]),
        written("split-page-wanted-whole", 3)
            .thread(0, [Wide(vec![(P, Write)])])
            .thread(1, [Increment(P), Increment(P)])
            .thread(2, [Increment(BESIDE), Wide(vec![(P, Write), (BESIDE, Write)])])
            .total(P, 4)
            .total(BESIDE, 3)
            .reaching([WordReturned, VisitMissedOwner]),
        written("store-to-a-shared-page", 3)
            .first(1, [Wide(vec![(P, Read)])])
            .thread(1, [Increment(P), Wide(vec![(P, Read)])])
            .thread(2, [Increment(P), Wide(vec![(P, Write)])])
            .total(P, 3)
            .reaching([UpgradeWithoutData, DelegationRanElsewhere]),
        written("wait-on-a-lent-word", 3)
            .thread(1, [vec![Increment(BESIDE)], join(P)].concat())
            .thread(2, announce(P))
            .reaching([WordReturned, Woken, WaitMismatched]),
        written("split-page-remapped", 3)
            .thread(1, [Increment(P), Increment(P)])
            .thread(2, [Change(Protect(page, Prot::READ)), Change(Exposed(page))])
            .reaching([DelegationWithoutRights, WordReturned, Discarded]),
        written("cut-of-a-split-page", 2)
            .rounds([Fate::Committed, Fate::Committed])
            .thread(1, [Increment(P), Increment(P), Increment(P)])
            .total(P, 3)
            .reaching([MendedForCut, PreservedBeforeChange]),
    ]
}
