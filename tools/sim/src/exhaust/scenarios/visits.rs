//! A visit happens once, and nobody sees its pages meanwhile.

use tessellate_protocol::mapping::Request::{Exposed, Protect};
use tessellate_types::Access::Write;
use tessellate_types::{NodeId, Prot};

use super::split_pages::{in_parts, join, whole};
use super::{O, P, Scenario};
use crate::coverage::Mark::*;
use crate::model::Fate;
use crate::model::program::Op::{self, Change, Increment, Load, Swap};
use crate::model::program::{Visit, wait, wake};

pub fn all() -> Vec<Scenario> {
    // Node 0 has the lock, and node 1 the page that its thread lends.
    let apart =
        |name| Scenario::new(name, 2, &[O, P]).first(0, [Swap(P, 0)]).first(1, [Swap(O, 0)]);
    let visit = |lends: &[_]| {
        let accesses = lends.iter().chain([&P]).map(|&word| (word, Write)).collect();
        let lends = lends.iter().map(|word| word.page()).collect();
        Op::Visit(Visit { host: Some(NodeId(0)), lends, accesses })
    };
    vec![
        apart("visit-with-a-wanted-loan")
            .thread(1, [visit(&[O])])
            .thread(1, [Increment(O)])
            .thread(0, [Load(P), Load(O)])
            .total(O, 2)
            .total(P, 1)
            .reaching([VisitedWithLoan, VisitTurnedAway]),
        whole("visits-beside-futex-operations", 2)
            .thread(1, [visit(&[]), visit(&[]), wake(P, 1)])
            .thread(0, [wait(P, 0)])
            .thread(1, [Increment(P)])
            .total(P, 3)
            .reaching([WokenByVisitor, KeptPageUsed]),
        in_parts("visit-in-a-join", 2)
            .disturbed(join(0))
            .thread(1, [visit(&[])])
            .thread(0, [Increment(P)])
            .total(P, 2)
            .reaching([VisitedPage, VisitedPart]),
        apart("visit-across-a-cut")
            .rounds([Fate::Committed])
            .restarting_with([u32::MAX])
            .thread(1, [visit(&[O])])
            .total(O, 1)
            .total(P, 1)
            .reaching([VisitedStoppedNode, VisitedWhileSaving]),
        apart("visit-in-a-protect-and-a-discard")
            .thread(1, [visit(&[O])])
            .thread(
                0,
                [Change(Protect(O.page().span(), Prot::READ)), Change(Exposed(P.page().span()))],
            )
            .reaching([VisitedWithLoan, RevocationHeldUpByVisit, AccessRefused]),
    ]
}
