//! The one way in which many bytes leave a process: who may send them, how many at a time, and in what form.
//!
//! Every sender has *credit* for so many bytes, and gets it back as its peer says that they have arrived.
//!
//! | Sender | Its credit | When that runs out |
//! |---|---|---|
//! | A message on a mesh's [bulk lane](crate::Lane::Bulk) | [`credits`], one allowance for all peers | The mesh is congested, and work is put off |
//! | A [`Stream`], which is a connection of its own | The window of its [`Flow`] | Its thread waits |
//!
//! A flow's [`Priority`] says whether it gives way to the program. Streams share no lock, and a large
//! message is sealed outside its route's, so each sender uses a core of its own.

pub(crate) mod credits;
mod flow;
mod packers;
mod packing;
mod stream;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;

use credits::Credits;
pub use flow::{Burst, Flow, Priority};
pub(crate) use packers::Packers;
pub use packing::{Packing, pack, unpack};
pub use stream::{PIECE_BYTES, Piece, Receipt, Stream, has_news, take_in};

/// One process's link, as all who send in bulk share it.
pub struct Bulk {
    pub(crate) credits: Arc<Credits>,
    is_starved: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    /// Until then, no flow in the background sends.
    quiet_until: Mutex<Instant>,
}

impl Bulk {
    /// With `queued_bytes` of messages on their way, the link is congested.
    pub fn new(queued_bytes: u64) -> Bulk {
        let credits = Arc::new(Credits::new(queued_bytes));
        Bulk { credits, is_starved: OnceLock::new(), quiet_until: Mutex::new(Instant::now()) }
    }

    /// Says, once, how to tell that the process is idle for want of bytes from its peers.
    pub fn watch_demand(&self, is_starved: impl Fn() -> bool + Send + Sync + 'static) {
        assert!(self.is_starved.set(Box::new(is_starved)).is_ok(), "demand is watched already");
    }

    /// Whether the program waits for the link, in either direction.
    fn is_busy(&self) -> bool {
        self.credits.is_full() || self.is_starved.get().is_some_and(|it| it())
    }
}
