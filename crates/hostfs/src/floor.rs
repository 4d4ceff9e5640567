//! Keeps writes to the stream on standard error out of each other.
//!
//! On Linux one thread's writes never mix, and on a terminal nobody's do. Here a write can take several
//! steps: held output is released beside the running program, and a checkpoint interrupts a write that
//! waits. So each step takes the floor, and one that ends in the middle of a write keeps it for the rest.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};

/// Whoever asks for the floor may be wanted elsewhere after this.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// For a rest that is not even tried, as if its process has been stopped.
const PATIENCE: Duration = Duration::from_secs(30);
const LAUNCHERS_PATIENCE: Duration = Duration::from_secs(2);

static FLOOR: ReentrantMutex<()> = ReentrantMutex::new(());
/// Who has kept it, and when.
static CLAIM: Mutex<Option<(Speaker, Instant)>> = Mutex::new(None);

#[derive(Clone, Copy, PartialEq)]
pub enum Speaker {
    /// One of the guest's, by its id.
    Thread(i64),
    Commands,
    Release,
    Launcher,
}

/// It is free again when this is dropped, unless it is [kept](Floor::keep).
pub struct Floor {
    speaker: Speaker,
    /// An earlier step had kept it for this one.
    pub was_kept: bool,
    _guard: ReentrantMutexGuard<'static, ()>,
}

impl Floor {
    /// Waits only briefly.
    pub fn take(speaker: Speaker) -> Option<Floor> {
        let is_barred = |claim: &Option<(Speaker, Instant)>| {
            claim.is_some_and(|(owner, since)| owner != speaker && since.elapsed() < PATIENCE)
        };
        if is_barred(&CLAIM.lock()) {
            thread::sleep(Duration::from_millis(1));
            return None;
        }
        let (_guard, claim) = (FLOOR.try_lock_for(LONGEST_WAIT)?, &mut *CLAIM.lock());
        let was_kept = claim.take_if(|it| it.0 == speaker).is_some();
        (!is_barred(claim)).then_some(Floor { speaker, was_kept, _guard })
    }

    pub fn wait(speaker: Speaker) -> Floor {
        std::iter::repeat_with(|| Floor::take(speaker)).flatten().next().expect("it has no end")
    }

    /// For the launcher, which the program may be waiting for.
    pub fn wait_briefly() -> Option<Floor> {
        let start = Instant::now();
        let tries = std::iter::repeat_with(|| Floor::take(Speaker::Launcher));
        tries.take_while(|it| it.is_some() || start.elapsed() < LAUNCHERS_PATIENCE).flatten().next()
    }

    pub fn keep(self) {
        *CLAIM.lock() = Some((self.speaker, Instant::now()));
    }

    /// No rest will come from those.
    pub fn give_up(is_done: impl Fn(Speaker) -> bool) {
        CLAIM.lock().take_if(|it| is_done(it.0));
    }
}

#[test]
fn it_is_kept_for_a_rest_until_that_comes_or_is_given_up() {
    let [one, other] = [1, 2].map(Speaker::Thread);
    Floor::wait(one).keep();
    assert!(Floor::take(other).is_none() && Floor::take(Speaker::Release).is_none());
    assert!(Floor::wait(one).was_kept);
    Floor::take(other).unwrap().keep();
    assert!(Floor::wait_briefly().is_none());
    assert!(Floor::take(one).is_none());
    Floor::give_up(|it| it == other);
    assert!(!Floor::take(one).unwrap().was_kept);
}
