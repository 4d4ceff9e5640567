//! A holder's page tables change long after it has decided to serve a recall.

use tessellate_protocol::coherence::Goal;

use super::{P, P_AND_Q, Q, Scenario, drop_spare, prefetch_pages, shared};
use crate::coverage::Mark::*;
use crate::model::program::Op::{Increment, Load, Swap};
use crate::model::program::{announce, wait};

pub fn all() -> Vec<Scenario> {
    let scenarios = [
        Scenario::new("stores-during-a-shootdown", 2, &[P])
            .first(0, [Increment(P)])
            .thread(0, [Increment(P), Increment(P), Load(P)])
            .thread(1, [Increment(P), Load(P)])
            .total(P, 4)
            .reaching([ProtectionPutOff, DropPutOff]),
        Scenario::new("two-readers-during-a-shootdown", 3, &[P])
            .first(0, [Increment(P)])
            .disturbed(drop_spare(0))
            .thread(0, [Increment(P)])
            .thread(1, [Load(P)])
            .thread(2, [Load(P)])
            .total(P, 2)
            .reaching([ProtectionPutOff]),
        shared("optional-page-during-a-shootdown", 2)
            .wanting(P_AND_Q)
            .disturbed(prefetch_pages(0, Goal::Write, P_AND_Q))
            .thread(0, [Increment(Q)])
            .thread(1, [Increment(P)])
            .total(P, 2)
            .total(Q, 1)
            .reaching([DropPutOff, OwnerWithheld]),
        // Node 0 has decided to give up its copy of `Q`, whose owner may keep its own. An upgrade
        // that claimed that copy would bring no data.
        Scenario::new("upgrade-during-a-shootdown", 3, &[P, Q])
            .first(2, [Increment(Q)])
            .first(0, [Increment(P), Load(Q)])
            .wanting(P_AND_Q)
            .disturbed(prefetch_pages(0, Goal::Write, Q.page().as_set()))
            .thread(1, [Increment(P)])
            .total(P, 2)
            .total(Q, 1)
            .reaching([ProtectionPutOff, OwnerWithheld]),
        Scenario::new("wait-during-a-shootdown", 2, &[P])
            .first(0, [Swap(P, 0)])
            .thread(0, [wait(P, 0)])
            .thread(1, announce(P))
            .reaching([ProtectionPutOff, DropPutOff, WaitersMovedWithPage]),
    ];
    scenarios.map(Scenario::delaying_shootdowns).into()
}
