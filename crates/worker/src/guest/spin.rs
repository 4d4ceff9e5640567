//! Finding out whether a thread is making progress or only spinning, by kicking it now and then.

use std::time::Duration;

use tessellate_policy::spin::{Spinning, has_pause, stood_still};
use tessellate_sys::Window;
use tessellate_types::{Addr, Registers, VectorState};

/// Of CPU time. The kernel rounds this up to its own tick, and each kick costs a few microseconds.
pub const PERIOD: Duration = Duration::from_millis(2);
/// How far to either side of the instruction a `PAUSE` is looked for.
const NEARBY_BYTES: usize = 8;

#[derive(Default)]
pub struct SpinDetector {
    last_found: Registers,
    /// Known if the general registers stood still at the last kick.
    last_vectors: Option<VectorState>,
    spinning: Spinning,
    /// Since the last kick.
    has_waited: bool,
}

pub struct Verdict {
    pub is_useful: bool,
    pub must_yield: bool,
}

impl SpinDetector {
    pub fn on_wait(&mut self) {
        self.has_waited = true;
    }

    pub fn on_kick(
        &mut self,
        window: &Window,
        [let_go, found]: [&Registers; 2],
        vectors: impl FnOnce() -> VectorState,
        is_crowded: bool,
    ) -> Verdict {
        // The kick came while it waited for a page or a core. If it gave way now, it would lose that unused.
        if std::mem::take(&mut self.has_waited) && let_go == found {
            return Verdict { is_useful: false, must_yield: false };
        }
        let mut code = [0; 2 * NEARBY_BYTES];
        let from = Addr(found.rip.saturating_sub(NEARBY_BYTES as u64));
        let pauses = window.try_read(from, &mut code).is_ok() && has_pause(&code);
        let vectors = stood_still(let_go, found).then(vectors);
        let last_vectors = std::mem::replace(&mut self.last_vectors, vectors);
        // A loop may count in floating point alone.
        let stood_still = (self.last_vectors.as_ref())
            .is_some_and(|now| last_vectors.is_none_or(|last| last == *now));
        // After a trap, standing still may only mean that the runtime took the time.
        let spins = pauses || (stood_still && self.last_found == *let_go);
        self.last_found = *found;
        let must_yield = self.spinning.on_look(spins, is_crowded);
        Verdict { is_useful: !pauses && !stood_still, must_yield }
    }

    pub fn on_turn(&mut self, waited: Duration, rivals: usize) {
        self.spinning.on_turn(waited, rivals);
    }

    /// How soon to kick the thread again, if sooner than usual.
    pub fn next_look(&self) -> Option<Duration> {
        self.spinning.next_look()
    }
}
