//! Rebuilds a lost record from the stores.

use std::collections::BTreeMap;

use tessellate_types::Epoch;

use super::record::generation_after;
use super::{Ledger, Mark, Record, Roll};

/// Follows the newest mark to its rolls, until every store of those knows nothing newer.
///
/// It does so twice: first only looking, so that a salvage which must be refused harms no job, and
/// then fencing. Call [`step`](Salvage::step), carry it out, report what came of it, and repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Salvage<Store: Ord, Block> {
    /// `None` while it is only looking.
    fence: Option<Epoch>,
    known: Roll<Store>,
    trusts_mirrors: bool,
    trusts_majority: bool,
    /// Each store that was asked in this pass, and its answer.
    ledgers: BTreeMap<Store, Option<Ledger<Block>>>,
    newest: Option<(Mark<Block>, Record<Store, Block>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SalvageStep<Store: Ord, Block> {
    /// Get each store's ledger: as it was before raising this fence, if one is given.
    Ask(Roll<Store>, Option<Epoch>),
    /// Read the record that this mark points to. If it cannot be read, give up.
    Read(Mark<Block>),
    /// No other launcher can commit, and none has committed anything newer.
    Done(Record<Store, Block>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Unsalvageable {
    Finished,
    NoMark,
    /// Too many did not answer, have forgotten the job, or were fenced by a rival first.
    NoMajority,
    /// Some did so, and only [`trust_majority`](Salvage::trust_majority) would do without them.
    NotAll,
}

impl<Store: Ord + Clone, Block: Copy + Ord> Salvage<Store, Block> {
    pub fn new(known: Roll<Store>) -> Self {
        Salvage {
            fence: None,
            known,
            trusts_mirrors: false,
            trusts_majority: false,
            ledgers: [].into(),
            newest: None,
        }
    }

    /// Lets the mirrors do instead. The caller must know by other means that the job
    /// has not gone on without them.
    pub fn trust_mirrors(&mut self) {
        self.trusts_mirrors = true;
    }

    /// Lets a majority of each roll do. That may share only one store with a later epoch, so the
    /// caller must know by other means that none forgets what it has heard.
    pub fn trust_majority(&mut self) {
        self.trusts_majority = true;
    }

    pub fn on_ledger(&mut self, store: Store, ledger: Option<Ledger<Block>>) {
        self.ledgers.insert(store, ledger);
    }

    pub fn on_record(&mut self, mark: Mark<Block>, record: Record<Store, Block>) {
        self.known.extend(&record.stores() | &record.mirrors);
        self.newest = Some((mark, record));
    }

    pub fn step(&mut self) -> Result<SalvageStep<Store, Block>, Unsalvageable> {
        let unasked = self.known.iter().filter(|store| !self.ledgers.contains_key(store));
        let unasked: Roll<Store> = unasked.cloned().collect();
        if !unasked.is_empty() {
            return Ok(SalvageStep::Ask(unasked, self.fence));
        }
        let answers = || self.ledgers.values().flatten();
        if answers().any(|ledger| ledger.closed) {
            return Err(Unsalvageable::Finished);
        }
        let seen = answers().filter_map(|ledger| ledger.mark).max().ok_or(Unsalvageable::NoMark)?;
        let Some((_, record)) = self.newest.as_ref().filter(|(mark, _)| *mark >= seen) else {
            return Ok(SalvageStep::Read(seen));
        };
        let (mut record, witnesses) = (record.clone(), self.witnesses());
        // The rest of a roll may still serve a launcher, which a lost directory's stores cannot.
        let is_safe = self.trusts_majority || record.mirrors.is_disjoint(&record.stores());
        if self.trusts_mirrors && is_safe && !record.has_majority_in(&witnesses) {
            record.rolls = [record.mirrors.clone()].into();
        }
        if !record.has_majority_in(&witnesses) {
            return Err(Unsalvageable::NoMajority);
        }
        if !self.trusts_majority && !record.stores().is_subset(&witnesses) {
            return Err(Unsalvageable::NotAll);
        }
        if let Some(epoch) = self.fence {
            return Ok(SalvageStep::Done(Record { epoch, ..record }));
        }
        self.fence = answers().filter_map(|ledger| ledger.fence).max().map(generation_after);
        self.ledgers.clear();
        self.step()
    }

    /// A store without a mark may have lost its disk. One whose fence was as high already has been
    /// counted by a rival.
    fn witnesses(&self) -> Roll<Store> {
        let is_witness = |ledger: &Ledger<Block>| {
            ledger.mark.is_some() && (self.fence.is_none() || ledger.fence < self.fence)
        };
        let witnesses = self.ledgers.iter().filter(|(_, it)| it.as_ref().is_some_and(is_witness));
        witnesses.map(|(store, _)| store.clone()).collect()
    }
}

#[test]
fn a_store_that_went_on_alone_is_enough_only_on_the_users_word() {
    use super::{Leader, Step};

    for has_word in [false, true] {
        let mut leader = Leader::<u8, ()>::new(Record::first([0, 1].into()), [0].into(), [].into());
        let Step::Publish(checkpoint, record) = leader.open(true) else {
            panic!("it is not first")
        };
        let (mark, mut ledger) =
            (Mark { epoch: record.epoch, checkpoint, manifest: () }, Ledger::default());
        ledger.record(mark).unwrap();
        let mut salvage = Salvage::new([0].into());
        salvage.trust_mirrors();
        salvage.trusts_majority = has_word;
        salvage.on_ledger(0, Some(ledger));
        salvage.on_ledger(1, None);
        salvage.on_record(mark, record);
        assert_eq!(salvage.step().is_ok(), has_word);
    }
}
