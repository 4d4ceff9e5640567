//! Input that can be read only once, and is therefore kept until a checkpoint has passed it.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PipeFlags, pipe_with};
use serde::{Deserialize, Serialize};

use super::{becomes_ready, discard, stream_name};
use crate::disk::Scratch;
use crate::start_thread;
use crate::undo::Fence;

/// What a pipe holds.
const WAS_TAKEN: &str = "taken-";
const PIECE: u64 = 64 << 10;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedInput {
    /// How much the guest had read.
    pub position: u64,
    /// That was all.
    is_exhausted: bool,
}

pub struct ReplayedInput {
    real: Option<Arc<OwnedFd>>,
    number: i32,
    /// Each byte is at its own position.
    spool: Scratch,
    /// Not empty once any launcher has taken input.
    was_taken: File,
    started: Once,
    state: Mutex<State>,
    attached: Condvar,
}

#[derive(Default)]
struct State {
    taken: u64,
    has_ended: bool,
    /// When we found that, if it was not known from the start.
    ended_at: Option<Instant>,
    /// How much has gone into the guest's pipe.
    fed: u64,
    writer: Option<Arc<OwnedFd>>,
    /// Only to ask how much is still in the pipe.
    reader: Option<OwnedFd>,
    failure: Option<String>,
}

impl ReplayedInput {
    /// For when the job's command is to be run again, and with it whatever wrote its input.
    pub fn forget_all(fence: &Fence) -> std::io::Result<()> {
        let marks = fence.list(WAS_TAKEN)?;
        marks.iter().try_for_each(|it| std::fs::remove_file(fence.own(format!("{WAS_TAKEN}{it}"))))
    }

    /// What an earlier launcher took is gone with it, which matters if the guest could read on.
    pub fn new(
        number: i32,
        real: Option<Arc<OwnedFd>>,
        fence: &Fence,
        saved: SavedInput,
        is_open: bool,
    ) -> Result<Arc<ReplayedInput>> {
        let mark = fence.own(format!("{WAS_TAKEN}{number}"));
        let was_taken = File::options().create(true).write(true).truncate(false).open(mark)?;
        fence.sync_directory()?;
        let has_ended = saved.is_exhausted || !is_open;
        let is_untouched = saved.position == 0 && was_taken.metadata()?.len() == 0;
        ensure!(
            has_ended || (is_untouched && real.is_some()),
            "{} was a pipe that the job had not finished reading, and cannot be read again",
            stream_name(number)
        );
        Ok(Arc::new(ReplayedInput {
            real,
            number,
            spool: Scratch::new(fence.scratch_file()?),
            was_taken,
            started: Once::new(),
            state: Mutex::new(State { taken: saved.position, has_ended, ..State::default() }),
            attached: Condvar::new(),
        }))
    }

    /// Returns the guest's end of a new pipe, which goes on from `position`.
    pub fn attach(&self, position: u64) -> Result<OwnedFd> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&writer, OFlags::NONBLOCK)?;
        let mut state = self.state.lock();
        (state.fed, state.writer) = (position, Some(Arc::new(writer)));
        state.reader = Some(reader.try_clone()?);
        self.attached.notify_all();
        Ok(reader)
    }

    pub fn start(self: &Arc<Self>) {
        self.started.call_once(|| {
            let this = Arc::downgrade(self);
            start_thread("origin-feed", move || {
                while let Some(this) = this.upgrade() {
                    let mut state = this.state.lock();
                    if let Err(error) = this.advance(&mut state) {
                        // The guest sees an early end, but nothing that follows is committed.
                        (state.failure, state.has_ended) = (Some(format!("{error:#}")), true);
                        state.writer = None;
                    }
                }
            });
        });
    }

    fn advance(&self, state: &mut MutexGuard<State>) -> Result<()> {
        let Some(writer) = state.writer.clone() else {
            self.attached.wait_for(state, Duration::from_millis(50));
            return Ok(());
        };
        if state.fed < state.taken {
            let mut bytes = vec![0; PIECE.min(state.taken - state.fed) as usize];
            self.spool.read_exact_at(&mut bytes, state.fed)?;
            match rustix::io::write(&writer, &bytes) {
                Err(Errno::AGAIN) => {
                    MutexGuard::unlocked(state, || becomes_ready(&writer, PollFlags::OUT));
                }
                count => state.fed += count? as u64,
            }
        } else if state.has_ended {
            state.writer = None;
        } else {
            let at = state.taken;
            if let Some(count) = MutexGuard::unlocked(state, || self.take(at))? {
                (state.taken, state.has_ended) = (at + count, count == 0);
                state.ended_at = state.has_ended.then(Instant::now);
            }
        }
        Ok(())
    }

    /// `None` if nothing has come yet.
    fn take(&self, at: u64) -> Result<Option<u64>> {
        let real = self.real.as_ref().expect("without one, the input has ended");
        if !becomes_ready(real, PollFlags::IN) {
            return Ok(None);
        }
        if at == 0 && ioctl_fionread(real) != Ok(0) {
            self.was_taken.set_len(1)?;
            self.was_taken.sync_data()?;
        }
        let mut bytes = vec![0; PIECE as usize];
        let count = match rustix::io::read(real, &mut bytes) {
            Err(Errno::AGAIN | Errno::INTR) => return Ok(None),
            count => count?,
        };
        self.spool.write_all_at(&bytes[..count], at)?;
        Ok(Some(count as u64))
    }

    pub fn cut(&self) -> Result<SavedInput> {
        let state = self.state.lock();
        if let Some(why) = &state.failure {
            bail!("cannot keep {}: {why}", stream_name(self.number));
        }
        let position = state.fed - ioctl_fionread(state.reader.as_ref().expect("it is attached"))?;
        Ok(SavedInput { position, is_exhausted: state.has_ended && position == state.taken })
    }

    pub fn has_ended_since(&self, moment: Instant) -> bool {
        self.state.lock().ended_at.is_some_and(|ended| ended >= moment)
    }

    pub fn commit(&self, position: u64) {
        discard(&self.spool, position);
    }
}
