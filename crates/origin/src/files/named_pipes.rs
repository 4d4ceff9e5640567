//! When the job last had a named pipe open, and so depended on whoever is at its other end.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

#[derive(Default)]
pub struct NamedPipes {
    last_closed: Arc<Mutex<Option<Instant>>>,
}

/// Kept for as long as one is open.
pub struct OpenPipe(Arc<Mutex<Option<Instant>>>);

impl NamedPipes {
    pub fn open(&self) -> OpenPipe {
        OpenPipe(self.last_closed.clone())
    }

    pub fn was_any_open_since(&self, moment: Instant) -> bool {
        let last_closed = self.last_closed.lock();
        Arc::strong_count(&self.last_closed) > 1 || last_closed.is_some_and(|it| it >= moment)
    }
}

impl Drop for OpenPipe {
    fn drop(&mut self) {
        *self.0.lock() = Some(Instant::now());
    }
}
