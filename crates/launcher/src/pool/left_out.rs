//! The stores whose disks have failed, and when each is tried again. It outlasts an epoch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_store::Client;

use super::Member;
use crate::options::Name;

/// It doubles with each failure, so that a disk which comes and goes spoils few checkpoints.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(1800);

#[derive(Clone, Default)]
pub struct LeftOut(Arc<Mutex<BTreeMap<Name, Case>>>);

struct Case {
    /// When it is next tried. `None` once it has passed.
    due: Option<Instant>,
    rest: Duration,
}

impl LeftOut {
    pub fn add(&self, name: &Name) {
        let mut cases = self.0.lock();
        let rest = cases.get(name).map_or(FIRST_REST, |it| LONGEST_REST.min(2 * it.rest));
        cases.insert(name.clone(), Case { due: Some(Instant::now() + rest), rest });
    }

    pub fn contains(&self, name: &Name) -> bool {
        self.0.lock().get(name).is_some_and(|case| case.due.is_some())
    }

    pub fn remove(&self, name: &Name) {
        self.0.lock().entry(name.clone()).and_modify(|case| case.due = None);
    }

    /// If its rest is over, tries its disk in the background. It must do twice as well as one that
    /// is left out for being slow.
    pub fn review(&self, client: &Client, store: &Member) {
        let due = self.0.lock().get(&store.name).and_then(|case| case.due);
        if due.is_some_and(|due| due <= Instant::now()) {
            self.add(&store.name);
            let (all, client, store) = (self.clone(), client.clone(), store.clone());
            // Without a thread it stays out until its next turn.
            let _ = thread::Builder::new().name("review".into()).spawn(move || {
                if client.try_disk(&store.address, client.patience / 2, drop).is_ok() {
                    all.remove(&store.name);
                }
            });
        }
    }
}
