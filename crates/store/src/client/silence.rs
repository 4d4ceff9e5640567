//! Waiting only once for a daemon that falls silent in a task of many steps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::Client;
use crate::Cause;

/// For the greeting of a daemon that has already let a call go unanswered.
const SECOND_LOOK: Duration = Duration::from_secs(1);

pub(super) struct Silences {
    /// A call with less patience than this proves nothing.
    patience: Duration,
    stores: Mutex<BTreeSet<String>>,
}

impl Client {
    /// Until the result is dropped, a daemon has only `patience` to greet us. Later calls to one that
    /// does not fail at once, from clones too.
    #[must_use]
    pub fn remember_silences(&mut self, patience: Duration) -> impl Sized + use<> {
        let silences = Arc::new(Silences { patience, stores: Mutex::default() });
        self.silences = Arc::downgrade(&silences);
        silences
    }

    pub(super) fn patience_for_greeting(&self) -> Duration {
        self.silences.upgrade().map_or(self.patience, |it| it.patience.min(self.patience))
    }

    pub(super) fn ensure_not_silent(&self, store: &str) -> Result<(), Cause> {
        let is_silent = self.silences.upgrade().is_some_and(|it| it.stores.lock().contains(store));
        if is_silent { Err(Cause::Silent) } else { Ok(()) }
    }

    pub(super) fn on_no_greeting(&self, store: &str, cause: &Cause) {
        self.note_silence(store, cause, |it| self.patience >= it.patience);
    }

    /// It may be only the disk that is slow.
    pub(super) fn on_no_answer(&self, store: &str, cause: &Cause) {
        let hasty = Client { patience: SECOND_LOOK, ..self.clone() };
        self.note_silence(store, cause, |_| matches!(hasty.dial(store), Err(Cause::Silent)));
    }

    fn note_silence(&self, store: &str, cause: &Cause, is_sure: impl FnOnce(&Silences) -> bool) {
        if let Some(it) =
            self.silences.upgrade().filter(|it| *cause == Cause::Silent && is_sure(it))
        {
            it.stores.lock().insert(store.into());
        }
    }
}
