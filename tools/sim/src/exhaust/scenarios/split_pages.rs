//! A page may be split or joined at any moment.

use tessellate_protocol::coherence::{Goal, Need};
use tessellate_protocol::futex::Requeue;
use tessellate_protocol::mapping::Request::Exposed;
use tessellate_types::{Addr, NodeId, PageSet};

use super::{P, Scenario, prefetch};
use crate::coverage::Mark::*;
use crate::model::page::PARTS;
use crate::model::program::Op::{self, Change, Increment, Load, Swap};
use crate::model::program::{announce, timed_wait, wait, wake};
use crate::model::{Disturbance, Fate};

/// In the part after `P`'s.
const NEXT: Addr = Addr(P.0 + 8);

pub fn all() -> Vec<Scenario> {
    let requeue = Op::Requeue(Requeue { from: P, expected: Some(0), wake: 0, limit: 1 }, NEXT);
    vec![
        whole("split-in-a-transfer", 2)
            .disturbed(split(1))
            .thread(0, [Increment(P), Load(NEXT)])
            .thread(1, [Increment(NEXT)])
            .total(P, 1)
            .total(NEXT, 1)
            .reaching([Split, MarkerTaken, PartMissed]),
        in_parts("join-in-a-transfer", 2)
            .disturbed(join(0))
            .thread(0, [Increment(P)])
            .thread(1, [Load(P), Increment(NEXT)])
            .total(P, 1)
            .total(NEXT, 1)
            .reaching([Joined, MarkerShared, FaultFoundPartJoined]),
        in_parts("split-again", 2)
            .disturbed(join(0))
            .disturbed(split(0))
            .thread(1, [Increment(P), Increment(P)])
            .total(P, 2)
            .reaching([Joined, PartsDiscarded, Split]),
        whole("split-in-a-wait", 2)
            .disturbed(split(1))
            .thread(0, announce(P))
            .thread(1, [wait(P, 0)])
            .reaching([ConvertedWithWaiters, FutexFoundMarker, Woken]),
        in_parts("join-in-a-wait", 2)
            .disturbed(join(1))
            .thread(0, announce(P))
            .thread(1, [wait(P, 0)])
            .reaching([ConvertedWithWaiters, FutexFoundPartJoined, Woken]),
        in_parts("requeue-on-a-split-page", 2)
            .thread(0, [timed_wait(P, 0)])
            .thread(1, [requeue])
            .reaching([JoinedForRequeue, Requeued, TimedOut]),
        in_parts("discard-of-a-split-page", 2)
            .thread(0, [Increment(P), Load(NEXT)])
            .thread(1, [Change(Exposed(P.page().span()))])
            .reaching([PartsDiscarded, FaultFoundPartJoined]),
        in_parts("discard-in-a-wait-on-a-part", 2)
            .thread(0, [timed_wait(P, 0)])
            .thread(1, [Change(Exposed(P.page().span()))])
            .reaching([PartsDiscarded, WokenByDiscard]),
        // The wake may reach the parts when they are gone, and the page has a waiter again.
        in_parts("wake-across-a-discard", 2)
            .thread(1, [wake(P, 1)])
            .thread(0, [Change(Exposed(P.page().span())), Swap(P, 0), timed_wait(P, 0)])
            .reaching([PartsDiscarded, Woken]),
        // The same, but the part has moved, so that the wake can be overtaken on its way there.
        in_parts("slow-wake-across-a-discard", 2)
            .thread(0, [wake(P, 1)])
            .thread(1, [Swap(P, 0), Change(Exposed(P.page().span())), Swap(P, 0), timed_wait(P, 0)])
            .reaching([PartsDiscarded, Woken]),
        in_parts("cut-of-a-split-page", 2)
            .rounds([Fate::Committed])
            .disturbed(prefetch(1, Goal::Adopt))
            .thread(1, [Increment(P)])
            .total(P, 1)
            .reaching([JoinedForCut, Committed]),
        in_parts("parts-fetched-ahead", 3)
            .disturbed(fetch_parts(1, Goal::Write))
            .disturbed(fetch_parts(2, Goal::Read))
            .thread(0, [Increment(P)])
            .thread(1, [Increment(NEXT)])
            .total(P, 1)
            .total(NEXT, 1)
            .reaching([PartsPrefetched]),
        in_parts("parts-fetched-ahead-of-a-cut", 2)
            .rounds([Fate::Committed])
            .disturbed(fetch_parts(1, Goal::Write))
            .thread(0, [Increment(P)])
            .total(P, 1)
            .reaching([PartsPrefetched, JoinedForCut, Committed]),
        Scenario::new("split-of-an-untouched-page", 2, &[P])
            .disturbed(split(1))
            .thread(0, [Increment(P), Change(Exposed(P.page().span()))])
            .reaching([FilledToSplit, Split, PartsDiscarded]),
        whole("splits-and-joins-on-three-nodes", 3)
            .disturbed(split(1))
            .disturbed(join(2))
            .thread(0, [Increment(P)])
            .thread(2, [Increment(NEXT), Load(P)])
            .total(P, 1)
            .total(NEXT, 1)
            .reaching([Split, Joined])
            .large(),
    ]
}

pub(super) fn whole(name: &'static str, nodes: usize) -> Scenario {
    Scenario::new(name, nodes, &[P]).first(0, [Swap(P, 0)])
}

pub(super) fn in_parts(name: &'static str, nodes: usize) -> Scenario {
    whole(name, nodes).prepared(split(0))
}

pub(super) fn split(node: u16) -> Disturbance {
    Disturbance::Split(NodeId(node), P.page())
}

pub(super) fn join(node: u16) -> Disturbance {
    Disturbance::Join(NodeId(node), P.page())
}

/// Needs the parts of both `P` and `NEXT`.
fn fetch_parts(node: u16, goal: Goal) -> Disturbance {
    let need = Need { extent: P.part().extent(), goal, pages: PARTS[0], want: PageSet::EMPTY };
    Disturbance::Prefetch(NodeId(node), need)
}
