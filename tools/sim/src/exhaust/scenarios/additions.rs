//! An addition that is sent to its word's owner is made once, whatever happens to the word meanwhile.

use tessellate_protocol::mapping::Request::{Exposed, Protect};
use tessellate_types::{NodeId, Prot};

use super::split_pages::{in_parts, join, split, whole};
use super::{P, Scenario};
use crate::coverage::Mark::*;
use crate::model::Fate;
use crate::model::program::Op::{self, Change, Increment, Load};

pub fn all() -> Vec<Scenario> {
    let page = P.page().span();
    let chased = |scenario: Scenario| {
        let scenario = scenario.thread(1, [add(Some(0)), Load(P)]).thread(2, [add(Some(1))]);
        scenario.thread(2, [Load(P), Increment(P)]).total(P, 3)
    };
    vec![
        chased(whole("additions-to-a-moving-page", 3)).reaching([
            OwnerGuessed,
            OwnerMisguessed,
            AddedToPage,
            AdditionDeclined,
        ]),
        chased(in_parts("additions-to-a-moving-part", 3)).reaching([
            OwnerMisguessed,
            AddedToPart,
            AdditionDeclined,
        ]),
        whole("additions-in-a-split-and-a-join", 2)
            .disturbed(split(0))
            .disturbed(join(0))
            .thread(1, [Load(P), add(Some(0)), add(None)])
            .total(P, 2)
            .reaching([AddedToPage, AddedToPart, FutexFoundMarker, FutexFoundPartJoined]),
        whole("additions-across-cuts", 2)
            .rounds([Fate::Committed; 2])
            .restarting_with([u32::MAX; 2])
            .thread(1, [add(Some(0)), add(None)])
            .total(P, 2)
            .reaching([AddedAtStoppedNode, AddedWhileSaving, SnapshotReused]),
        in_parts("addition-to-a-part-in-a-cut", 2)
            .rounds([Fate::Committed])
            .thread(1, [add(None), add(Some(0))])
            .total(P, 2)
            .reaching([AddedToPart, AddedToPage, JoinedForCut]),
        in_parts("addition-in-a-discard", 2)
            .thread(1, [add(Some(0)), Load(P)])
            .thread(0, [Change(Exposed(page))])
            .reaching([AddedToPart, AdditionDeclined, PartsDiscarded]),
        whole("addition-in-a-protect", 2)
            .thread(1, [add(Some(0))])
            .thread(0, [Change(Protect(page, Prot::READ)), Load(P)])
            .reaching([AddedToPage, AdditionWithoutRights, AccessRefused]),
    ]
}

fn add(guess: Option<u16>) -> Op {
    Op::RemoteIncrement(P, guess.map(NodeId))
}
