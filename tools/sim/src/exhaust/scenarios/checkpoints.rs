//! A round may begin at any moment, and each node takes each step when it likes.

use tessellate_protocol::coherence::Goal;
use tessellate_protocol::mapping::Request::{Exposed, Replace};

use super::{O, P, Q, Scenario, drop_spare, prefetch, shared};
use crate::coverage::Mark::{self, *};
use crate::model::Fate::{Committed, GivenUp, Uncommitted};
use crate::model::program::Op::{Change, Increment, Load, Swap};
use crate::model::program::{announce, join};

const ROOMY: u32 = u32::MAX;

pub fn all() -> Vec<Scenario> {
    let page = P.page().span();
    vec![
        Scenario::new("cut-in-a-transfer", 3, &[P])
            .first(0, [Increment(P)])
            .rounds([Committed])
            .thread(1, [Increment(P)])
            .thread(2, [Load(P)])
            .total(P, 2)
            .reaching([StoppedInFault, CutBeforeDone, CutDuringHold, PreservedBeforeChange]),
        shared("cut-in-an-eviction", 2)
            .rounds([Committed])
            .disturbed(prefetch(1, Goal::Adopt))
            .disturbed(prefetch(0, Goal::Adopt))
            .disturbed(drop_spare(1))
            .thread(0, [Increment(P)])
            .total(P, 2)
            .reaching([OfferRefused, Adopted, PreservedBeforeChange]),
        Scenario::new("cut-in-a-wait", 2, &[P])
            .first(0, [Swap(P, 0)])
            .rounds([GivenUp, Committed])
            .thread(1, join(P))
            .moving_to(0)
            .thread(0, announce(P))
            .reaching([StoppedInWait, StoppedInMigration, RoundGivenUp]),
        Scenario::new("cut-in-a-discard", 2, &[P])
            .first(0, [Increment(P)])
            .rounds([Committed, Committed])
            .thread(1, [Change(Exposed(page))])
            .thread(0, [Load(P)])
            .reaching([Discarded, PreservedBeforeChange, SnapshotReused]),
        Scenario::new("cut-in-an-unmap", 2, &[P])
            .first(0, [Increment(P)])
            .rounds([Committed])
            .restarting_with([ROOMY; 3])
            .thread(1, [Change(Replace(page, None))])
            .thread(0, [Increment(P)])
            .reaching([Discarded, AccessRefused, RestartedOnOtherNodes]),
        Scenario::new("only-changes-are-saved", 2, &[P, Q])
            .first(0, [Increment(P)])
            .rounds([Committed, Uncommitted, Committed, Committed])
            .thread(0, [Increment(P), Increment(Q), Increment(P)])
            .thread(1, [Load(P)])
            .total(P, 3)
            .total(Q, 1)
            .reaching([SnapshotReused, OlderBaseUsed, PreservedBeforeChange, UpgradeWithoutData]),
        Scenario::new("restart-on-other-nodes", 2, &[O, P, Q])
            .first(0, [Increment(O), Increment(P)])
            .first(1, [Increment(Q)])
            .rounds([Committed])
            .restarting_with([1, ROOMY, ROOMY])
            .restarting_with([1, ROOMY])
            .restarting_with([ROOMY])
            .thread(1, [Increment(P)])
            .total(O, 1)
            .total(P, 2)
            .total(Q, 1)
            .reaching([Mark::Committed, RestartedOnOtherNodes, NoRoomToLoad]),
        Scenario::new("restored-copy", 3, &[P])
            .first(0, [Increment(P)])
            .first(1, [Load(P)])
            .rounds([Committed])
            .restarting_with([ROOMY; 2])
            .keeping_pages()
            .thread(2, [Increment(P)])
            .thread(1, [Load(P)])
            .total(P, 2)
            .reaching([CopyRestored, KeptCopyHadChanged, RestoredCopyRefused]),
        Scenario::new("restored-copies-of-two-owners", 2, &[P, Q])
            .first(0, [Increment(P)])
            .first(1, [Increment(Q), Load(P)])
            .first(0, [Load(Q)])
            .rounds([Committed])
            .restarting_with([ROOMY; 3])
            .keeping_pages()
            .thread(1, [Increment(Q)])
            .total(P, 1)
            .total(Q, 2)
            .reaching([CopyRestored, RestoredCopyRefused]),
    ]
}
