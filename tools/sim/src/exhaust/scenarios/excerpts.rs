//! Whatever would change a page, while a reader has an excerpt of it.

use tessellate_protocol::coherence::Goal;
use tessellate_types::{NodeId, PageSet};

use super::{P, P_AND_Q, Q, Scenario, drop_spare, prefetch_pages};
use crate::coverage::Mark::*;
use crate::model::program::Op::{Increment, Load};
use crate::model::{Disturbance, Fate, Loan};

fn excerpt(lender: u16, reader: u64, pages: PageSet) -> Disturbance {
    Disturbance::Excerpt(NodeId(lender), Loan { reader, extent: P.page().extent(), pages })
}

pub fn all() -> Vec<Scenario> {
    let only_p = P.page().as_set();
    vec![
        Scenario::new("stores-to-a-sealed-page", 2, &[P, Q])
            .first(0, [Increment(P), Increment(Q)])
            .delaying_shootdowns()
            .disturbed(excerpt(0, 0, only_p))
            .disturbed(excerpt(0, 1, P_AND_Q))
            .thread(0, [Increment(Q), Increment(P)])
            .thread(1, [Increment(P)])
            .total(P, 3)
            .total(Q, 2)
            .reaching([ExcerptLent, ExcerptRecalled]),
        Scenario::new("upgrade-of-a-sealed-page", 2, &[P])
            .first(0, [Increment(P)])
            .first(1, [Load(P)])
            .disturbed(excerpt(0, 0, only_p))
            .disturbed(prefetch_pages(0, Goal::Write, only_p))
            .disturbed(drop_spare(0))
            .thread(0, [Increment(P)])
            .thread(1, [Load(P)])
            .total(P, 2)
            .reaching([SealedPageCopied, ExcerptRecalled, UpgradeWithoutData]),
        Scenario::new("sealed-page-evicted-or-split", 2, &[P, Q])
            .first(0, [Increment(P), Increment(Q)])
            .disturbed(excerpt(0, 0, P_AND_Q))
            .disturbed(prefetch_pages(1, Goal::Adopt, P_AND_Q))
            .disturbed(Disturbance::Split(NodeId(0), P.page()))
            .total(Q, 1)
            .reaching([ExcerptRecalled, Adopted]),
        Scenario::new("cut-of-a-sealed-page", 2, &[P])
            .first(0, [Increment(P)])
            .disturbed(excerpt(0, 0, only_p))
            .rounds([Fate::Committed])
            .thread(0, [Increment(P)])
            .total(P, 2)
            .reaching([ExcerptRecalled]),
    ]
}
