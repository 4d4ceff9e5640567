//! Everything at once, and the events that can happen to it.

use tessellate_types::Epoch;

use super::history::History;
use super::launcher::{Around, Launcher};
use super::stores::{Disk, Request, Stores};
use super::{Record, Roll, Store};

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub checkpoints: u8,
    /// New epochs, by the same launcher or another.
    pub takeovers: u8,
    pub salvages: u8,
    /// Requests that time out, and may take effect at any later time.
    pub timeouts: u8,
    /// Launchers that cannot reach one store.
    pub partitions: u8,
    /// Machines that die, or come back with an empty disk.
    pub lost_disks: u8,
    /// Machines that come back with a disk from the past.
    pub old_disks: u8,
    /// The job's directory goes, with its stores. A job for which this is not zero has mirrors.
    pub lost_directories: u8,
    /// Launchers that leave some of their members' stores out in mid-epoch, or take them back.
    pub store_changes: u8,
    /// Commits of the last checkpoint again, to drop former rolls.
    pub renewals: u8,
    /// New epochs on one store, which leave the rolls as they were.
    pub lone_epochs: u8,
    /// Launchers that delete third copies. With any, they may also borrow stores that they have dismissed.
    pub trims: u8,
}

/// A mistake made on purpose, to show that the checks would catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Bug {
    /// Stores serve any epoch.
    NoFences,
    /// A mark counts once it is sent.
    MarksUnheard,
    /// A new epoch does not mark its checkpoint again.
    NoOpening,
    /// A commit that failed is deleted at once.
    SweepsFailedCommits,
    /// Mirrors that the job has left are taken at their word.
    TrustsOldMirrors,
    /// A salvage does without some stores, though nobody has vouched for the others.
    TrustsMajority,
    /// A store that is left out is told to empty itself, as a former member's is.
    DismissesLeftOut,
    /// So is one that has been borrowed from a node that is to join.
    DismissesBorrowed,
    /// A store is taken into use in mid-epoch without being fenced.
    UsesUnfenced,
    /// A copy counts again though the order to delete it may be on its way.
    DiscardsUnheard,
    /// So do those of a store that is borrowed after its dismissal.
    TrustsDismissed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Serve(usize),
    TimeOut(usize),
    ServeLate(usize),
    Cut(usize),
    UseStores(usize, Roll),
    Renew(usize),
    Trim(usize),
    GoOnAlone { directory: usize, store: Store, cut_off_from: Option<Store> },
    TakeOver { directory: usize, members: Roll, cut_off_from: Option<Store> },
    Salvage { cut_off_from: Option<Store> },
    Kill(Store),
    Wipe(Store),
    BackUp(Store),
    Revert,
    LoseDirectory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub stores: Stores,
    pub launchers: Vec<Launcher>,
    pub history: History,
    pub budget: Budget,
    pub failed_disks: usize,
    has_forgetful_disk: bool,
    late: Vec<Request>,
    backup: Option<(Store, Disk)>,
    bug: Option<Bug>,
}

impl World {
    /// The first epoch has the first `members` of the stores.
    pub fn new(stores: u8, members: u8, budget: Budget, bug: Option<Bug>) -> World {
        let first_mirror = (budget.lost_directories > 0).then_some(members / 2);
        let stores = Stores {
            disks: vec![Some(Disk::default()); stores.into()],
            directories: vec![Record::first((0..first_mirror.unwrap_or(members)).collect())],
            published: [].into(),
            ignore_fences: bug == Some(Bug::NoFences),
            first_mirror,
            is_directory_lost: false,
        };
        let (launchers, late, history) = Default::default();
        let mut world = World {
            stores,
            launchers,
            history,
            budget,
            failed_disks: 0,
            has_forgetful_disk: false,
            late,
            backup: None,
            bug,
        };
        world.start(None, |around| Launcher::lead(0, (0..members).collect(), false, around));
        world
    }

    pub fn alive(&self) -> Roll {
        (0..).zip(&self.stores.disks).filter(|(_, disk)| disk.is_some()).map(|it| it.0).collect()
    }

    /// The user's word is given whenever it is sure to be true.
    fn no_disk_ever_forgets(&self) -> bool {
        let Budget { lost_disks, old_disks, .. } = self.budget;
        !self.has_forgetful_disk && lost_disks + old_disks == 0 && self.backup.is_none()
    }

    pub fn events(&self, events: &mut Vec<Event>) {
        let (budget, alive) = (self.budget, self.alive());
        for (index, launcher) in self.launchers.iter().enumerate() {
            let is_asking = !launcher.requests.is_empty();
            events.extend(is_asking.then_some(Event::Serve(index)));
            events.extend((is_asking && budget.timeouts > 0).then_some(Event::TimeOut(index)));
            events.extend(
                (launcher.can_cut() && budget.checkpoints > 0).then_some(Event::Cut(index)),
            );
            events.extend(
                (launcher.can_renew() && budget.renewals > 0).then_some(Event::Renew(index)),
            );
            events.extend((launcher.can_cut() && budget.trims > 0).then_some(Event::Trim(index)));
            if budget.store_changes > 0 {
                events.extend(
                    launcher
                        .other_rolls(
                            &(0..self.stores.disks.len() as Store).collect(),
                            budget.trims > 0,
                        )
                        .into_iter()
                        .map(|it| Event::UseStores(index, it)),
                );
            }
        }
        events.extend((0..self.late.len()).map(Event::ServeLate));
        let cuts = alive.iter().copied().filter(|_| budget.partitions > 0).map(Some);
        let has_member = |roll: &Roll| roll.iter().any(|&it| !self.stores.is_mirror(it));
        for cut_off_from in cuts.chain([None]) {
            events.extend((budget.salvages > 0).then_some(Event::Salvage { cut_off_from }));
            let directories = self.stores.is_directory_lost.into()..self.stores.directories.len();
            for directory in directories.clone().filter(|_| budget.lone_epochs > 0) {
                let stores = alive.iter().filter(|&&it| Some(it) != cut_off_from);
                events.extend(stores.map(|&store| Event::GoOnAlone {
                    directory,
                    store,
                    cut_off_from,
                }));
            }
            for directory in directories.filter(|_| budget.takeovers > 0) {
                let take_over = |members| Event::TakeOver { directory, members, cut_off_from };
                events.extend(memberships(&alive, cut_off_from).filter(has_member).map(take_over));
            }
        }
        for store in alive {
            if budget.lost_disks > 0 {
                events.extend([Event::Kill(store), Event::Wipe(store)]);
            }
            if budget.old_disks > 0 && self.backup.is_none() {
                events.push(Event::BackUp(store));
            }
        }
        events.extend(self.backup.is_some().then_some(Event::Revert));
        events.extend((budget.lost_directories > 0).then_some(Event::LoseDirectory));
    }

    pub fn apply(&mut self, event: Event) {
        match event {
            Event::Serve(index) => {
                let Launcher { requests, cut_off_from, .. } = &self.launchers[index];
                let is_reachable = cut_off_from.is_none() || requests[0].store() != *cut_off_from;
                let is_refused = is_reachable && self.stores.refuses(&requests[0]);
                let answer = is_reachable.then(|| self.stores.serve(&requests[0])).flatten();
                self.launchers[index].was_refused |= is_refused;
                self.with(index, |launcher, around| launcher.hear(answer, around));
            }
            Event::TimeOut(index) => {
                self.budget.timeouts -= 1;
                let request = self.launchers[index].requests[0].clone();
                self.late.extend(Some(request).filter(|it| !matches!(it, Request::List(_))));
                self.with(index, |launcher, around| launcher.hear(None, around));
            }
            Event::ServeLate(index) => drop(self.stores.serve(&self.late.remove(index))),
            Event::Cut(index) => {
                self.budget.checkpoints -= 1;
                self.with(index, Launcher::cut);
            }
            Event::UseStores(index, stores) => {
                self.budget.store_changes -= 1;
                self.with(index, |launcher, around| launcher.use_stores(stores, around));
            }
            Event::TakeOver { directory, members, cut_off_from } => {
                self.budget.takeovers -= 1;
                let record = &mut self.stores.directories[directory];
                *record = record.successor();
                self.start(cut_off_from, |around| {
                    Launcher::lead(directory, members, false, around)
                });
            }
            Event::GoOnAlone { directory, store, cut_off_from } => {
                self.budget.lone_epochs -= 1;
                let record = &mut self.stores.directories[directory];
                *record = record.successor();
                self.start(cut_off_from, |it| Launcher::lead(directory, [store].into(), true, it));
            }
            Event::Renew(index) => {
                self.budget.renewals -= 1;
                self.with(index, Launcher::renew);
            }
            Event::Trim(index) => {
                self.budget.trims -= 1;
                self.with(index, Launcher::trim);
            }
            Event::Salvage { cut_off_from } => {
                self.budget.salvages -= 1;
                let stores = (0..self.stores.disks.len() as Store).collect();
                let word = self.no_disk_ever_forgets();
                self.start(cut_off_from, |around| Launcher::salvage(stores, word, around));
            }
            Event::Kill(store) | Event::Wipe(store) => {
                self.budget.lost_disks -= 1;
                self.replace(store, (event == Event::Wipe(store)).then(Disk::default));
            }
            Event::BackUp(store) => {
                self.budget.old_disks -= 1;
                self.backup = self.stores.disks[usize::from(store)].clone().map(|it| (store, it));
            }
            Event::LoseDirectory => {
                self.budget.lost_directories -= 1;
                let inside = self.stores.first_mirror.expect("it has mirrors").into();
                // Those of the next directory take their place, where no launcher of this one comes.
                let mut empty = Disk::default();
                empty.ledger.fence = Some(Epoch(999_999));
                self.stores.disks[..inside].fill(Some(empty));
                self.stores.is_directory_lost = true;
                self.failed_disks += 1;
            }
            Event::Revert => {
                let (store, disk) = self.backup.take().expect("there is a backup");
                self.replace(store, Some(disk));
            }
        }
        self.history.audit(&self.stores, self.failed_disks);
    }

    fn replace(&mut self, store: Store, disk: Option<Disk>) {
        self.has_forgetful_disk |= disk.is_some();
        self.stores.disks[usize::from(store)] = disk;
        self.failed_disks += 1;
    }

    fn start(&mut self, cut_off_from: Option<Store>, make: impl FnOnce(&mut Around) -> Launcher) {
        self.budget.partitions -= u8::from(cut_off_from.is_some());
        let around =
            &mut Around { stores: &mut self.stores, history: &mut self.history, bug: self.bug };
        let mut launcher = make(around);
        launcher.cut_off_from = cut_off_from;
        self.launchers.push(launcher);
    }

    fn with(&mut self, index: usize, step: impl FnOnce(&mut Launcher, &mut Around)) {
        let around =
            &mut Around { stores: &mut self.stores, history: &mut self.history, bug: self.bug };
        step(&mut self.launchers[index], around);
    }
}

/// The choice is policy, so every set of reachable stores is tried.
pub fn memberships(alive: &Roll, cut_off_from: Option<Store>) -> impl Iterator<Item = Roll> {
    let usable: Vec<_> = alive.iter().copied().filter(|&it| Some(it) != cut_off_from).collect();
    (1..1_u32 << usable.len()).map(move |bits| {
        (0..).zip(&usable).filter(|(bit, _)| bits >> bit & 1 == 1).map(|it| *it.1).collect()
    })
}
