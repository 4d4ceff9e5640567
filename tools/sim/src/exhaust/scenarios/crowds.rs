//! With a fan-out of one or two, a few nodes make a real tree, and have to wait for a supplier.

use tessellate_protocol::mapping::Request::Exposed;
use tessellate_types::NodeId;

use super::{P, P_AND_Q, Q, Scenario, drop_spare, shared};
use crate::coverage::Mark::*;
use crate::model::Disturbance::{CopyAlongChain, ProtectAhead};
use crate::model::Fate;
use crate::model::program::Op::{Change, Increment, Load};
use crate::model::program::{wait, wake};

pub fn all() -> Vec<Scenario> {
    let written =
        |name, nodes| Scenario::new(name, nodes, &[P, Q]).first(0, [Increment(P), Increment(Q)]);
    vec![
        // One branch has a child and one has none, and every sharer of the first is busy.
        shared("tree", 5)
            .fan_out(2, 1)
            .disturbed(drop_spare(1))
            .thread(4, [Increment(P)])
            .thread(1, [Load(P)])
            .thread(2, [Increment(P)])
            .thread(3, [Load(P)])
            .total(P, 3)
            .reaching([RecallRelayed, RelayHadDroppedCopy, UpgradeLostItsCopy]),
        // The discarder is in the middle of its own tree.
        shared("deep-tree", 4)
            .fan_out(1, 1)
            .disturbed(drop_spare(2))
            .thread(0, [Increment(P)])
            .thread(2, [Change(Exposed(P.page().span()))])
            .thread(3, [Load(P)])
            .reaching([RecallRelayedTwice, Discarded]),
        (1..4)
            .fold(written("optional-pages-in-a-tree", 4), |it, node| {
                it.first(node, [Load(P), Load(Q)])
            })
            .fan_out(1, 1)
            .wanting(P_AND_Q)
            .thread(0, [Increment(P)])
            .thread(2, [Increment(Q)])
            .total(P, 2)
            .total(Q, 2)
            .reaching([RecallRelayedTwice, WithheldInTree]),
        written("supply", 4)
            .fan_out(2, 1)
            .disturbed(drop_spare(1))
            .thread(0, [Increment(P)])
            .thread(1, [Load(P)])
            .thread(2, [Load(P)])
            .thread(3, [Load(P), Increment(P)])
            .total(P, 3)
            .reaching([SharerSupplied, SupplierHadDroppedCopy, RecallRelayed]),
        // Node 1 has only one of the two pages that the readers want.
        written("supply-of-optional-pages", 4)
            .first(1, [Load(P)])
            .fan_out(2, 1)
            .wanting(P_AND_Q)
            .disturbed(drop_spare(1))
            .thread(0, [Increment(Q)])
            .thread(2, [Load(P), Load(Q)])
            .thread(3, [Load(P), Load(Q)])
            .total(Q, 2)
            .reaching([SharerSupplied, SupplierHadDroppedCopy]),
        // A write may come between any two links.
        (1..4)
            .fold(written("chain", 4), |it, node| {
                it.disturbed(CopyAlongChain(NodeId(node), P.page().extent(), P_AND_Q))
            })
            .thread(0, [Increment(Q)])
            .total(Q, 2)
            .reaching([CopiedAlongChain, SharerSupplied]),
        written("protection-ahead", 2)
            .rounds([Fate::Committed])
            .disturbed(ProtectAhead(NodeId(0), P.page().extent()))
            .thread(0, [Increment(P), Increment(Q)])
            .thread(1, [Load(Q)])
            .total(Q, 2)
            .reaching([ProtectedAhead, Committed]),
        // The owner comes back for the page, so it may be in line while its old copy is recalled.
        written("successors", 4)
            .thread(0, [Increment(P)])
            .thread(1, [Increment(P), Increment(P)])
            .thread(2, [Load(P), Increment(P)])
            .thread(3, [Increment(P)])
            .total(P, 6)
            .reaching([ForwardedRecallCameFirst, ForwardedRecallCameSecond]),
        written("successors-and-a-waiter", 3)
            .thread(0, [wait(P, 1)])
            .thread(1, [Increment(P), wake(P, 1)])
            .thread(2, [Increment(P)])
            .total(P, 3)
            .reaching([ForwardedRecallCameFirst, Woken, WaitersMovedWithPage]),
        written("cut-among-successors", 3)
            .rounds([Fate::Committed])
            .thread(1, [Increment(P)])
            .thread(2, [Increment(P)])
            .total(P, 3)
            .reaching([ForwardedRecallCameFirst, StoppedInFault]),
        shared("cut-in-a-tree", 3)
            .fan_out(1, 1)
            .rounds([Fate::Committed])
            .thread(0, [Increment(P)])
            .thread(2, [Load(P)])
            .total(P, 2)
            .reaching([RecallRelayed, StoppedInFault]),
    ]
}
