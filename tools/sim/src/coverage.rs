//! Counts of the rare paths, since a check that never reaches one says nothing about it.

use std::fmt;
use std::ops::Add;

use strum::{EnumCount, IntoStaticStr, VariantArray};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Mark {
    Event,
    Load,
    Store,
    StoreBetweenHostCalls,
    InstructionAcrossExtents,
    PinReleasedBeforeUse,

    FirstTouch,
    UpgradeWithoutData,
    UpgradeLostItsCopy,
    UnpopulatedPageSent,
    OwnerWithheld,
    SharerWithheld,
    RecallHeldUpByPin,
    RecallHeldByPolicy,
    RecallOfDroppedCopy,
    ProtectionPutOff,
    DropPutOff,
    RecallRelayed,
    RecallRelayedTwice,
    RelayHadDroppedCopy,
    WithheldInTree,
    #[strum(serialize = "tree-recalled-500-copies")]
    TreeRecalled500Copies,
    SharerSupplied,
    SupplierHadDroppedCopy,
    CopiedAlongChain,
    ProtectedAhead,
    ForwardedRecallCameFirst,
    ForwardedRecallCameSecond,
    NoRoomToAcquire,
    NoRoomToFill,
    SpareDropped,
    CleanPageUnpopulated,
    Adopted,
    AdoptedWhileShared,
    Prefetched,
    Discarded,
    DiscardSkipped,
    EntriesMovedInTransfer,
    RedirectedToCentral,
    RedirectedToHome,

    MigratedInFault,
    MigratedHoldingPins,
    MigratedInWait,

    WaitQueued,
    WaitMismatched,
    WaitFoundUnpopulatedPage,
    Woken,
    WokenByDiscard,
    WokenWhileLeaving,
    TimedOut,
    Requeued,
    CancelFollowedRequeue,
    AnswerAfterWaitEnded,
    FutexMissedOwner,
    WaitersMovedWithPage,

    VisitedPage,
    VisitedPart,
    VisitedWithLoan,
    VisitedStoppedNode,
    VisitedWhileSaving,
    VisitTurnedAway,
    KeptPageUsed,
    WokenByVisitor,
    RevocationHeldUpByVisit,

    PageKept,
    KeptPageClosed,
    LineUsed,
    LineRefused,
    NeedRefused,
    NeedGivenUp,
    TwoLinesPinned,
    LineRecalledBeforeUse,
    LineRevoked,
    LineCameBackForCut,
    LineWrittenWhileSaving,

    RightsRevoked,
    RightsLostInFault,
    AccessRefused,
    MappingRequestHeldUp,
    ChangeAtTwoAuthorities,

    StoppedInFault,
    StoppedInWait,
    StoppedInMigration,
    OfferRefused,
    RoundGivenUp,
    CutBeforeDone,
    CutDuringHold,
    PreservedBeforeChange,
    SnapshotReused,
    OlderBaseUsed,
    Committed,
    RestartedOnOtherNodes,
    NoRoomToLoad,
    CopyRestored,
    KeptCopyHadChanged,
    RestoredCopyRefused,

    CopyUnchanged,
    UnchangedSinceSeveralMoments,
    UnchangedSinceOnlySomeMoments,

    Split,
    Joined,
    ConvertedWithWaiters,
    MarkerTaken,
    MarkerShared,
    PartMissed,
    SharedPinLost,
    FaultFoundPartJoined,
    FutexFoundMarker,
    FutexFoundPartJoined,
    JoinedForRequeue,
    JoinedForCut,
    PartsDiscarded,
    PartsPrefetched,
    FilledToSplit,

    ExcerptLent,
    ExcerptRecalled,
    SealedPageCopied,

    HeldUpByPause,
    HeldUpByBrokenLink,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Mark::COUNT]);

impl Default for Coverage {
    fn default() -> Self {
        Coverage([0; Mark::COUNT])
    }
}

impl Coverage {
    pub fn note(&mut self, mark: Mark) {
        self.0[mark as usize] += 1;
    }

    pub fn count(&self, mark: Mark) -> u64 {
        self.0[mark as usize]
    }

    pub fn missed(&self) -> Vec<Mark> {
        Mark::VARIANTS.iter().copied().filter(|mark| self.count(*mark) == 0).collect()
    }
}

impl Add for Coverage {
    type Output = Coverage;
    fn add(self, other: Coverage) -> Coverage {
        Coverage(std::array::from_fn(|mark| self.0[mark] + other.0[mark]))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        Mark::VARIANTS
            .iter()
            .try_for_each(|mark| writeln!(f, "{:>14}  {}", self.count(*mark), <&str>::from(mark)))
    }
}
