//! Makes a read, write or seek one step, however many messages it takes.
//!
//! As on Linux, a call has its description's offset to itself, and a write the bytes that it changes.
//! It takes the offset first, so none waits for an offset while it has bytes. No loan is out meanwhile.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tessellate_hostfs::{Inode, Kind};
use tessellate_linux::Interrupted;
use tessellate_protocol::loan::Scope;

use super::{Exclusion, Loans};
use crate::files::Description;
use crate::files::request::{Outcome, Request};

#[derive(Default)]
pub struct Turns(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// In order of arrival. Each has its turn once no earlier one clashes with it.
    places: Vec<Place>,
    is_abandoned: bool,
}

struct Place {
    need: Need,
    bell: Arc<Condvar>,
    is_waiting: bool,
}

enum Need {
    Offset(usize),
    Bytes(Inode, Range<u64>),
}

impl Need {
    fn clashes_with(&self, other: &Need) -> bool {
        match (self, other) {
            (Need::Offset(a), Need::Offset(b)) => a == b,
            (Need::Bytes(a, x), Need::Bytes(b, y)) => a == b && x.start < y.end && y.start < x.end,
            (Need::Offset(_), Need::Bytes(..)) | (Need::Bytes(..), Need::Offset(_)) => false,
        }
    }
}

impl Turns {
    /// The epoch is over, and a transfer that is under way will never be finished.
    pub fn abandon(&self) {
        let mut queue = self.0.lock();
        queue.is_abandoned = true;
        queue.places.iter().for_each(|it| _ = it.bell.notify_one());
    }
}

/// What one call has to itself, until this is dropped.
#[derive(Default)]
pub struct Turn {
    tickets: Vec<Ticket>,
    exclusions: Vec<Exclusion>,
}

struct Ticket(Arc<Loans>, Arc<Condvar>);

impl Turn {
    fn add(&mut self, loans: &Arc<Loans>, scope: Scope, need: Need) -> Result<(), Interrupted> {
        self.exclusions.push(loans.exclude(scope)?);
        let bell = Arc::new(Condvar::new());
        self.tickets.push(Ticket(loans.clone(), bell.clone()));
        let mut queue = loans.turns.0.lock();
        let is_waiting = queue.places.iter().any(|it| it.need.clashes_with(&need));
        queue.places.push(Place { need, bell: bell.clone(), is_waiting });
        while queue.places.iter().any(|it| it.is_waiting && Arc::ptr_eq(&it.bell, &bell)) {
            if queue.is_abandoned {
                return Err(Interrupted);
            }
            bell.wait(&mut queue);
        }
        Ok(())
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let places = &mut self.0.turns.0.lock().places;
        places.retain(|it| !Arc::ptr_eq(&it.bell, &self.1));
        for at in 0..places.len() {
            let (earlier, [place, ..]) = places.split_at_mut(at) else { continue };
            if place.is_waiting && !earlier.iter().any(|it| it.need.clashes_with(&place.need)) {
                place.is_waiting = false;
                place.bell.notify_one();
            }
        }
    }
}

impl Request<'_> {
    /// Only a regular file has an offset that is worth a turn.
    pub fn turn_at_offset(&self, file: &Description, uses_offset: bool) -> Outcome<Turn> {
        let mut turn = Turn::default();
        if uses_offset && let Kind::Regular(inode) = file.kind {
            let scope = Scope::Use { description: file.key(), inode: inode.key() };
            turn.add(&self.files.loans, scope, Need::Offset(file.key()))?;
        }
        Ok(turn)
    }

    pub fn add_bytes(&self, turn: &mut Turn, inode: Inode, bytes: Range<u64>) -> Outcome<()> {
        Ok(turn.add(&self.files.loans, Scope::File(inode.key()), Need::Bytes(inode, bytes))?)
    }
}
