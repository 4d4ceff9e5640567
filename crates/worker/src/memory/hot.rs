//! The pages that keep coming back to this node, and what is being done about each.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tessellate_policy::delegation::{Account, Convoy};
use tessellate_protocol::coherence::Message;
use tessellate_types::{JobTime, NodeId, Page};
use tessellate_wire::Delegating;

use super::Content;
use crate::network::errands::{self, Due};
use crate::network::peer::Peer;
use crate::node::Node;

/// A prime, since hot pages are often a power of two apart.
const SLOTS: usize = 251;
/// A page that has not been fetched or sent to for this long gives its slot up to another.
const IDLE: Duration = Duration::from_millis(500);

type Visits = Vec<(NodeId, Message<Content>)>;

/// Its locks come after every other.
pub struct HotPages(Vec<Slot>);

#[derive(Default)]
struct Slot {
    /// The page, so that asking about any other takes no lock.
    tag: AtomicU64,
    page: Mutex<Option<HotPage>>,
    /// Waiting for company.
    convoy: Mutex<Visits>,
}

pub struct HotPage {
    page: Page,
    pub last_used: JobTime,
    pub account: Account,
    pub convoy: Convoy,
    /// Where it was last found.
    pub owner: Option<NodeId>,
}

impl Default for HotPages {
    fn default() -> HotPages {
        HotPages((0..SLOTS).map(|_| Slot::default()).collect())
    }
}

impl HotPages {
    pub fn might_have(&self, page: Page) -> bool {
        self.slot(page).tag.load(Relaxed) == page.0
    }

    pub fn get(&self, page: Page) -> Option<MappedMutexGuard<'_, HotPage>> {
        let slot = self.might_have(page).then(|| self.slot(page).page.lock())?;
        MutexGuard::try_map(slot, |slot| slot.as_mut().filter(|it| it.page == page)).ok()
    }

    /// Starts to keep its account, unless another page is using the slot.
    pub fn admit(&self, page: Page, cores: u32, now: JobTime) {
        let mut slot = self.slot(page).page.lock();
        if slot.as_ref().is_none_or(|it| it.page != page && now.since(it.last_used) > IDLE) {
            let (account, convoy) = (Account::new(cores), Convoy::default());
            *slot = Some(HotPage { page, last_used: now, account, convoy, owner: None });
            self.slot(page).tag.store(page.0, Relaxed);
        }
    }

    /// What was learnt under one layout of the threads says nothing about the next.
    pub fn forget(&self) {
        for slot in &self.0 {
            let mut page = slot.page.lock();
            *page = None;
            slot.tag.store(0, Relaxed);
        }
    }

    fn slot(&self, page: Page) -> &Slot {
        &self.0[page.0 as usize % SLOTS]
    }
}

/// True about `times` times in eight, for [`Delegating::Random`].
pub fn by_chance(times: u64) -> bool {
    RandomState::new().hash_one(()) % 8 < times
}

impl Node {
    pub(super) fn may_split(&self, page: Page) -> bool {
        let joins = |mut hot: MappedMutexGuard<HotPage>| hot.account.on_asked_to_split(self.now());
        match self.plan.shortcuts.delegating {
            Delegating::Random => by_chance(7),
            _ => self.memory.hot.get(page).is_some_and(joins),
        }
    }

    /// Sends visits, perhaps with other threads'. The first to come calls `wait`, and then sends all.
    pub fn send_in_convoy(&self, page: Page, mut visits: Visits, wait: impl FnOnce(Duration)) {
        let (hot, now) = (&self.memory.hot, self.now());
        let mut convoy = hot.slot(page).convoy.lock();
        if !convoy.is_empty() {
            return convoy.append(&mut visits);
        }
        let linger = match self.plan.shortcuts.delegating {
            Delegating::Random => by_chance(1).then_some(Duration::from_micros(50)),
            _ => hot.get(page).and_then(|page| page.convoy.linger(now)),
        };
        if let Some(time) = linger {
            *convoy = visits;
            MutexGuard::unlocked(&mut convoy, || wait(time));
            visits = std::mem::take(&mut convoy);
        }
        drop(convoy);
        if let Some(mut page) = hot.get(page) {
            page.convoy.on_departure(visits.len(), self.now());
        }
        visits.into_iter().for_each(|(to, visit)| errands::send(to, Peer::Coherence(visit)));
        errands::run(self);
    }

    /// See [`tessellate_protocol::coherence::Shard::mend_all`].
    pub fn mend_split_pages(&'static self) {
        for shard in &self.memory.shards {
            let mut shard = super::Locked { node: self, state: shard.lock(), _errands: Due(self) };
            shard.drive(|shard, host| shard.mend_all(host));
        }
    }
}
