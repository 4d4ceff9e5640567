//! The races that are searched in full.
//!
//! It matters little where a page has its home, since messages to oneself are reordered too.

mod checkpoints;
mod crowds;
mod excerpts;
mod lines;
mod shootdowns;
mod split_pages;
mod visits;

use tessellate_protocol::coherence::{CENTRAL, Goal, Need};
use tessellate_protocol::futex::Requeue;
use tessellate_protocol::mapping::Request::{Exposed, Protect, Replace};
use tessellate_types::Access::{Read, Write};
use tessellate_types::{Addr, Backing, Extent, FileId, Mapping, NodeId, PageSet, Prot, Span};

use super::Scenario;
use crate::coverage::Mark::*;
use crate::model::Disturbance::{self, DropSpares, HandOver, Prefetch};
use crate::model::page::zone_boundary;
use crate::model::program::Op::{self, Change, Increment, Load, Swap, Wide};
use crate::model::program::{announce, barrier, join, locked_increment, timed_wait, wait, wake};

/// `P` and `Q` are on two pages of one extent. `O` is in the extent below, at another authority.
const P: Addr = Addr(zone_boundary(1).0 * Extent::SIZE);
const Q: Addr = Addr(P.0 + 4096);
const O: Addr = Addr(P.0 - 4096);
const P_AND_Q: PageSet = PageSet(0b11);

pub fn scenarios() -> Vec<Scenario> {
    [
        transfers(),
        evictions(),
        instructions(),
        mappings(),
        futexes(),
        directory_migration(),
        crowds::all(),
        shootdowns::all(),
        checkpoints::all(),
        split_pages::all(),
        visits::all(),
        lines::all(),
        excerpts::all(),
    ]
    .concat()
}

fn transfers() -> Vec<Scenario> {
    vec![
        shared("crossing-upgrades", 4)
            .thread(0, [Increment(P)])
            .thread(1, [Increment(P)])
            .thread(2, [Increment(P), Load(P)])
            .thread(3, [Increment(P), Load(P)])
            .total(P, 5)
            .reaching([UpgradeWithoutData, UpgradeLostItsCopy, RecallHeldUpByPin]),
        // Threads come to a page while it is held, to read it and to upgrade it.
        shared("held-recalls", 3)
            .holding()
            .thread(0, [Increment(P)])
            .thread(1, [Load(P), Increment(P)])
            .thread(1, [Load(P)])
            .thread(2, [Increment(P), Load(P)])
            .total(P, 4)
            .reaching([RecallHeldByPolicy, RecallHeldUpByPin, UpgradeLostItsCopy]),
        Scenario::new("readers-and-writer", 4, &[P])
            .first(0, [Increment(P)])
            .thread(0, [Increment(P)])
            .thread(1, [Load(P), Load(P)])
            .thread(2, [Load(P)])
            .thread(2, [Load(P)])
            .thread(3, [Increment(P)])
            .total(P, 3),
        Scenario::new("first-touch", 3, &[P, Q])
            .thread(0, [Load(P), Load(Q)])
            .thread(1, [Increment(Q), Load(P)])
            .thread(2, [Load(Q), Increment(P)])
            .total(P, 1)
            .total(Q, 1)
            .reaching([FirstTouch, UnpopulatedPageSent]),
        Scenario::new("optional-pages", 3, &[P, Q])
            .first(0, [Increment(P), Increment(Q)])
            .wanting(P_AND_Q)
            .thread(0, [Increment(Q)])
            .thread(1, [Load(P), Increment(Q)])
            .thread(2, [Increment(P), Load(Q)])
            .disturbed(drop_spare(1))
            .total(P, 2)
            .total(Q, 3)
            .reaching([OwnerWithheld, SharerWithheld]),
        // A sharer once gave up an optional page that it had just told the home that it had, while
        // the owner kept its own. The sharer's upgrade then brought no data.
        shared("upgrade-of-an-optional-page", 3)
            .wanting(P_AND_Q)
            .thread(1, [Increment(P)])
            .thread(2, [Increment(Q)])
            .total(P, 2)
            .reaching([OwnerWithheld, UpgradeWithoutData]),
    ]
}

fn evictions() -> Vec<Scenario> {
    vec![
        shared("silent-drop", 3)
            .disturbed(drop_spare(1))
            .disturbed(drop_spare(2))
            .thread(0, [Increment(P)])
            .thread(1, [Load(P), Increment(P)])
            .thread(2, [Load(P), Increment(P)])
            .total(P, 4)
            .reaching([SpareDropped, RecallOfDroppedCopy]),
        shared("adoption", 3)
            .disturbed(prefetch(1, Goal::Adopt))
            .disturbed(prefetch(2, Goal::Adopt))
            .disturbed(drop_spare(1))
            .thread(0, [Load(P)])
            .thread(1, [Increment(P)])
            .thread(2, [Load(P)])
            .total(P, 2)
            .reaching([Adopted, AdoptedWhileShared, SpareDropped]),
        shared("adoption-of-optional-pages", 3)
            .wanting(P_AND_Q)
            .disturbed(prefetch_pages(1, Goal::Adopt, P_AND_Q))
            .disturbed(prefetch_pages(2, Goal::Read, P_AND_Q))
            .disturbed(drop_spare(2))
            .thread(0, [Increment(Q)])
            .thread(2, [Increment(P)])
            .total(P, 2)
            .total(Q, 1)
            .reaching([Adopted, OwnerWithheld]),
        Scenario::new("out-of-room", 3, &[O, P])
            .budget(0, 1)
            .first(0, [Increment(P)])
            .thread(0, [Increment(O), Load(P)])
            .thread(1, [Increment(P), Load(O)])
            .total(O, 1)
            .total(P, 2)
            .reaching([NoRoomToAcquire, Adopted]),
    ]
}

fn instructions() -> Vec<Scenario> {
    let both = |a, b| [Wide(vec![(a, Write), (b, Write)])];
    vec![
        Scenario::new("migration-in-a-fault", 3, &[P])
            .first(0, [Increment(P)])
            .thread(1, [Increment(P)])
            .moving_to(2)
            .moving_to(1)
            .thread(2, [Load(P), Increment(P)])
            .moving_to(0)
            .thread(0, [Load(P)])
            .total(P, 3)
            .reaching([MigratedInFault, MigratedHoldingPins]),
        Scenario::new("two-pages-one-extent", 3, &[P, Q])
            .first(0, [Increment(P)])
            .first(1, [Increment(Q)])
            .thread(0, both(P, Q))
            .thread(1, both(Q, P))
            .thread(2, [Wide(vec![(P, Read), (Q, Read)])])
            .thread(0, [Increment(Q)])
            .total(P, 3)
            .total(Q, 4),
        Scenario::new("two-pages-two-extents", 3, &[O, P])
            .first(0, [Increment(O)])
            .first(1, [Increment(P)])
            .thread(0, both(O, P))
            .thread(1, both(P, O))
            .moving_to(2)
            .thread(2, [Load(P)])
            .total(O, 3)
            .total(P, 3)
            .reaching([InstructionAcrossExtents, MigratedInFault]),
    ]
}

fn mappings() -> Vec<Scenario> {
    let span = |first: Addr, last: Addr| Span { start: first, end: last.page().span().end };
    let backing = Backing::File { file: FileId(7), offset: 0 };
    let file = Some(Mapping { backing, ..Mapping::anonymous(Prot::READ_WRITE) });
    let open = |word| Change(Protect(span(word, word), Prot::READ_WRITE));
    vec![
        shared("discard", 3)
            .thread(0, [Change(Exposed(span(P, P)))])
            .thread(1, [Increment(P)])
            .thread(2, [Load(P), Increment(P)])
            .reaching([Discarded]),
        shared("crossing-discards", 3)
            .wanting(P_AND_Q)
            .thread(0, [Increment(Q)])
            .thread(1, [Change(Exposed(span(P, P))), Load(P)])
            .thread(2, [Change(Exposed(span(P, Q)))])
            .reaching([Discarded, OwnerWithheld]),
        Scenario::new("unmap", 3, &[P])
            .without_rights()
            .first(0, [Increment(P)])
            .thread(0, [Change(Replace(span(P, P), None))])
            .thread(1, [Load(P)])
            .thread(2, [Increment(P)])
            .reaching([Discarded, RightsLostInFault, AccessRefused, MappingRequestHeldUp]),
        Scenario::new("protect-and-back", 3, &[P])
            .without_rights()
            .thread(0, [Prot::NONE, Prot::READ_WRITE].map(|it| Change(Protect(span(P, P), it))))
            .thread(1, [Load(P), Load(P)])
            .thread(2, [Increment(P), Increment(P)])
            .reaching([RightsRevoked, AccessRefused]),
        Scenario::new("growing-heap", 3, &[P, Q])
            .without_rights()
            .first(1, [Change(Protect(span(P, Q), Prot::NONE))])
            .thread(0, [open(P), open(Q), Increment(Q), Increment(Q)])
            .thread(2, [Load(Q), Change(Replace(span(Q, Q), None))])
            .reaching([RightsRevoked, AccessRefused]),
        Scenario::new("map-over", 3, &[P])
            .without_rights()
            .thread(0, [Change(Replace(span(P, P), file)), Load(P)])
            .thread(1, [Load(P)])
            .thread(2, [Increment(P), Load(P)])
            .reaching([Discarded, RightsLostInFault]),
        Scenario::new("crossing-changes", 3, &[O, P])
            .without_rights()
            .thread(0, [Change(Protect(span(O, P), Prot::READ))])
            .thread(1, [Change(Replace(span(O, P), file))])
            .thread(2, [Increment(P), Increment(P)])
            .reaching([ChangeAtTwoAuthorities, MappingRequestHeldUp, AccessRefused]),
        Scenario::new("discard-with-waiters", 3, &[P])
            .first(0, [Swap(P, 0)])
            .thread(0, [Change(Exposed(span(P, P)))])
            .thread(1, [timed_wait(P, 0)])
            .thread(2, [wake(P, 1)])
            .reaching([WokenByDiscard, WaitFoundUnpopulatedPage]),
    ]
}

/// The directory goes to the central node and comes back, at any moment.
fn directory_migration() -> Vec<Scenario> {
    let away = |word: &Addr| word.page().extent().home(3) != CENTRAL;
    let word = (0..).map(|n| P + n * Extent::SIZE).find(away).expect("homes are well mixed");
    let moving = |name| {
        Scenario::new(name, 3, &[word])
            .disturbed(HandOver(word.page().extent().home(3)))
            .disturbed(HandOver(CENTRAL))
            .reaching([EntriesMovedInTransfer, RedirectedToCentral, RedirectedToHome])
    };
    vec![
        moving("directory-moves-in-transfers")
            .thread(0, [Increment(word)])
            .thread(1, [Increment(word)])
            .thread(2, [Load(word)])
            .total(word, 2),
        moving("directory-moves-in-wait").thread(0, announce(word)).thread(2, [wait(word, 0)]),
    ]
}

fn futexes() -> Vec<Scenario> {
    let requeue =
        |from, to| Op::Requeue(Requeue { from, expected: Some(0), wake: 0, limit: 1 }, to);
    let (counter, condition, arrived) = (P + 4, P + 4, P + 8);
    vec![
        Scenario::new("wait-and-wake", 3, &[P])
            .thread(0, announce(P))
            .thread(1, [wait(P, 0)])
            .thread(2, [wait(P, 0)])
            .reaching([Woken, WaitMismatched, WaitFoundUnpopulatedPage, WaitersMovedWithPage]),
        shared("wait-on-a-shared-page", 3)
            .thread(0, [Increment(P), wake(P, 1), wake(P, 1)])
            .thread(1, [wait(P, 1)])
            .thread(2, [wait(P, 1)])
            .reaching([Woken, WaitMismatched]),
        Scenario::new("wake-and-time-out", 3, &[P])
            .first(0, [Swap(P, 0)])
            .disturbed(prefetch(1, Goal::Write))
            .thread(0, [wake(P, 1)])
            .thread(1, [timed_wait(P, 0)])
            .thread(2, [timed_wait(P, 0)])
            .reaching([TimedOut, WokenWhileLeaving, FutexMissedOwner, WaitersMovedWithPage]),
        Scenario::new("migration-in-a-wait", 3, &[P])
            .first(0, [Swap(P, 0)])
            .disturbed(prefetch(0, Goal::Adopt))
            .thread(1, join(P))
            .moving_to(2)
            .moving_to(0)
            .thread(2, announce(P))
            .reaching([MigratedInWait, WokenWhileLeaving, FutexMissedOwner]),
        // No wake comes, which would hide a cancel that went astray.
        Scenario::new("requeue-and-time-out", 3, &[O, P])
            .first(0, [Swap(P, 0)])
            .disturbed(prefetch(0, Goal::Write))
            .thread(1, [timed_wait(P, 0)])
            .thread(2, [requeue(P, O)])
            .reaching([Requeued, CancelFollowedRequeue, TimedOut]),
        Scenario::new("requeue-there-and-back", 3, &[O, P])
            .first(0, [Swap(P, 0)])
            .disturbed(prefetch(0, Goal::Write))
            .thread(1, [timed_wait(P, 0)])
            .thread(2, [requeue(P, O), requeue(O, P), wake(P, 1)])
            .reaching([Requeued, CancelFollowedRequeue, WokenWhileLeaving]),
        Scenario::new("mutex-of-two", 3, &[P])
            .first(2, [Swap(P, 0)])
            .thread(0, locked_increment(P, counter))
            .thread(1, locked_increment(P, counter))
            .moving_to(2)
            .total(counter, 2)
            .reaching([Woken, MigratedInWait]),
        Scenario::new("mutex-of-three", 3, &[P])
            .thread(0, locked_increment(P, counter))
            .thread(1, locked_increment(P, counter))
            .thread(2, locked_increment(P, counter))
            .total(counter, 3)
            .reaching([Woken])
            .large(),
        Scenario::new("condition-variable", 3, &[P])
            .first(0, barrier(P, condition, arrived, 3))
            .thread(1, barrier(P, condition, arrived, 3))
            .thread(2, barrier(P, condition, arrived, 3))
            .total(arrived, 3)
            .reaching([Requeued])
            .large(),
    ]
}

/// Node 0 has written `P`, and everyone has a copy.
fn shared(name: &'static str, nodes: u16) -> Scenario {
    let written = Scenario::new(name, nodes.into(), &[P, Q]).first(0, [Increment(P)]);
    (1..nodes).fold(written, |scenario, node| scenario.first(node, [Load(P)]))
}

fn prefetch(node: u16, goal: Goal) -> Disturbance {
    prefetch_pages(node, goal, P.page().as_set())
}

fn prefetch_pages(node: u16, goal: Goal, want: PageSet) -> Disturbance {
    Prefetch(NodeId(node), Need { extent: P.page().extent(), goal, pages: PageSet::EMPTY, want })
}

fn drop_spare(node: u16) -> Disturbance {
    DropSpares(NodeId(node), P.page().extent(), P.page().as_set())
}
