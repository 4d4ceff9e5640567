//! The real processes of children that have been waited for, which take a moment longer to go.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tessellate_sys::child::kill;
use tessellate_types::Tid;

/// After this, the pid may be another's.
const LONGEST: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Remains(Mutex<Vec<(Tid, Instant)>>);

impl Remains {
    pub fn note(&self, child: Tid) {
        self.left().push((child, Instant::now()));
    }

    pub fn has(&self, id: Tid) -> bool {
        self.left().iter().any(|it| it.0 == id)
    }

    /// They would keep their process group in being.
    pub fn await_those_of(&self, group: Tid) {
        let group_of = |id: Tid| rustix::process::getpgid(rustix::process::Pid::from_raw(id.0));
        while self.left().iter().any(|it| group_of(it.0).is_ok_and(|it| it.as_raw_pid() == group.0))
        {
            std::thread::sleep(PAUSE);
        }
    }

    fn left(&self) -> MutexGuard<'_, Vec<(Tid, Instant)>> {
        let mut all = self.0.lock();
        all.retain(|(id, since)| since.elapsed() < LONGEST && kill(id.0, 0).is_ok());
        all
    }
}
