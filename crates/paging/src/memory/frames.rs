use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::Thread;

use tessellate_policy::{Urgency, Watermarks};
use tessellate_protocol::coherence::NoRoom;

/// The node's memory budget. A page is installed only in a frame that was reserved first.
pub struct Frames {
    /// As the epoch began. They are good enough for guesses.
    pub marks: Watermarks,
    /// What the node's own records and page tables have taken of the budget.
    withheld: AtomicU64,
    /// And what a forked child's undo log has.
    lent: AtomicU64,
    /// Resident, or promised to a transfer under way.
    reserved: AtomicU64,
    resident: AtomicU64,
    peak_resident: AtomicU64,
    /// A reservation has failed since the evictor last looked.
    stuck: AtomicBool,
    /// See [`Room::is_exhausted`](tessellate_policy::Room::is_exhausted).
    searched: AtomicBool,
    pub evictor: OnceLock<Thread>,
}

impl Frames {
    pub fn new(budget: u64) -> Frames {
        Frames {
            marks: Watermarks { budget },
            withheld: AtomicU64::new(0),
            lent: AtomicU64::new(0),
            reserved: AtomicU64::new(0),
            resident: AtomicU64::new(0),
            peak_resident: AtomicU64::new(0),
            stuck: AtomicBool::new(false),
            searched: AtomicBool::new(false),
            evictor: OnceLock::new(),
        }
    }

    /// A quarter of the budget always stays.
    pub fn present_marks(&self) -> Watermarks {
        let taken = self.withheld.load(Relaxed) + self.lent.load(Relaxed);
        Watermarks { budget: self.marks.budget - taken.min(self.marks.tight()) }
    }

    /// So many frames of the budget are needed for something else, from now on.
    pub fn withhold(&self, frames: u64) {
        if self.withheld.swap(frames, Relaxed) < frames {
            self.evictor.get().inspect(|evictor| evictor.unpark());
        }
    }

    /// The same, for the undo log.
    pub fn lend(&self, frames: u64) {
        self.lent.store(frames, Relaxed);
        if self.reserved() > self.present_marks().high() {
            self.evictor.get().inspect(|evictor| evictor.unpark());
        }
    }

    pub fn lent(&self) -> u64 {
        self.lent.load(Relaxed)
    }

    pub fn reserve(&self, least: u32, most: u32) -> Result<u32, NoRoom> {
        self.reserve_for(Urgency::Stuck, least, most)
    }

    pub fn reserve_for(&self, urgency: Urgency, least: u32, most: u32) -> Result<u32, NoRoom> {
        let (marks, mut granted) = (self.present_marks(), 0);
        let before = self.reserved.fetch_update(Relaxed, Relaxed, |reserved| {
            // The last frames are kept for pages that are needed, not just wanted.
            let spare = marks.adoption_limit(urgency).saturating_sub(reserved);
            granted = spare.clamp(least.into(), most.into());
            Some(reserved + granted).filter(|total| *total <= marks.budget)
        });
        if before.is_err() {
            self.stuck.store(true, Relaxed);
        }
        if before.map_or(true, |reserved| reserved + granted > marks.high()) {
            self.evictor.get().inspect(|evictor| evictor.unpark());
        }
        before.map(|_| granted as u32).map_err(|_| NoRoom)
    }

    /// Whatever the budget says.
    pub fn overdraw(&self, frames: u32) -> u32 {
        self.reserved.fetch_add(frames.into(), Relaxed);
        frames
    }

    pub fn unreserve(&self, frames: u32) {
        let before = self.reserved.fetch_sub(frames.into(), Relaxed);
        assert!(before >= frames.into(), "gave back frames that were never reserved");
    }

    pub fn occupy(&self, frames: u32) {
        let resident = self.resident.fetch_add(frames.into(), Relaxed) + u64::from(frames);
        self.peak_resident.fetch_max(resident, Relaxed);
    }

    pub fn vacate(&self, frames: u32) {
        self.resident.fetch_sub(frames.into(), Relaxed);
    }

    pub fn reserved(&self) -> u64 {
        self.reserved.load(Relaxed)
    }

    /// What the evictor would like to be rid of.
    pub fn excess(&self) -> u64 {
        self.reserved().saturating_sub(self.present_marks().low())
    }

    pub fn is_searched(&self) -> bool {
        self.searched.load(Relaxed)
    }

    pub fn set_searched(&self, is_searched: bool) {
        self.searched.store(is_searched, Relaxed);
    }

    /// Promised to transfers under way.
    pub fn awaited(&self) -> u64 {
        self.reserved().saturating_sub(self.resident.load(Relaxed))
    }

    pub fn resident_and_peak(&self) -> (u64, u64) {
        (self.resident.load(Relaxed), self.peak_resident.load(Relaxed))
    }

    pub fn take_stuck(&self) -> bool {
        self.stuck.swap(false, Relaxed)
    }
}
