//! The jobs that a standing daemon answers for, kept in its store for the daemon that follows it.
//!
//! They are those whose launcher is a deputy, and those for which it has a deputy. If every service is
//! restarted at once, nothing else remembers them. A launcher of the user's that is heard is not among
//! them: a new daemon could not tell whether it is lost, or only paused.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Condvar, Mutex};
use tessellate_net::{decode, encode};
use tessellate_store::Note;

use super::Terms;

const AFTER_A_FAILED_WRITE: Duration = Duration::from_secs(5);

static CHARGES: Mutex<BTreeMap<u64, Terms>> = Mutex::new(BTreeMap::new());
static CHANGED: Condvar = Condvar::new();

/// It lasts until this is dropped.
pub(super) struct Charge(u64);

impl Charge {
    pub fn none() -> Charge {
        Charge(rand::random())
    }

    pub fn set(&self, terms: Option<&Terms>) {
        match terms.filter(|it| it.succession.is_some()) {
            Some(terms) => CHARGES.lock().insert(self.0, terms.clone()),
            None => CHARGES.lock().remove(&self.0),
        };
        CHANGED.notify_all();
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(None);
    }
}

/// Takes on those of the last daemon, unless it was of another `build`, and keeps the note up to date.
/// A thread of its own does that, since the disk may stick.
pub(super) fn inherit(note: Note, build: String) -> io::Result<Vec<(Charge, Terms)>> {
    let found = note.read().ok();
    let left = found.as_deref().and_then(|it| decode::<(&str, Vec<Terms>)>(it).ok());
    let left = left.filter(|it| it.0 == build).into_iter().flat_map(|it| it.1);
    let charges = Vec::from_iter(left.map(|terms| (Charge::none(), terms)));
    charges.iter().for_each(|(charge, terms)| charge.set(Some(terms)));
    thread::Builder::new().name("charges".into()).spawn(move || keep(&note, &build, found))?;
    Ok(charges)
}

fn keep(note: &Note, build: &str, mut kept: Option<Vec<u8>>) -> ! {
    let describe = |charges: &BTreeMap<u64, Terms>| {
        let each = BTreeMap::from_iter(charges.values().map(|it| (it.launcher, it)));
        (!each.is_empty()).then(|| encode(&(build, Vec::from_iter(each.values()))))
    };
    loop {
        let mut charges = CHARGES.lock();
        CHANGED.wait_while(&mut charges, |it| describe(it) == kept);
        let due = describe(&charges);
        drop(charges);
        match due.as_deref().map_or_else(|| note.remove(), |it| note.write(it)) {
            Ok(()) => kept = due,
            Err(_) => {
                // It may be the old or the new.
                kept = Some(Vec::new());
                thread::sleep(AFTER_A_FAILED_WRITE);
            }
        }
    }
}
