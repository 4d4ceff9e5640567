//! Input that can be read only once, and is therefore kept until a checkpoint has passed it.
//!
//! The guest's pipe is fed with copies, and a byte is taken from the real one only when it has
//! left the guest's. Positions count bytes since the job began.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PipeFlags, pipe_with};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::start_thread;
use tessellate_rollback::Fence;

use crate::spool::Spool;
use crate::tap::{PIECE, SHORTEST_PAUSE, Tap};
use crate::{Alarm, PAUSE, becomes_ready, stream_name};

pub const WAS_TAKEN: &str = "taken-";
/// So many brief waits give a writer 10 s to close an empty pipe, as `srun` does.
const WAITS_FOR_END: u32 = 200;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedInput {
    /// How much the guest had read.
    pub position: u64,
    /// That was all.
    is_exhausted: bool,
}

impl SavedInput {
    /// Whether the guest has learnt nothing that might not be so of this new pipe.
    pub fn is_true_of(self, real: Option<&OwnedFd>) -> bool {
        let is_empty = |real| {
            (0..WAITS_FOR_END).any(|_| becomes_ready(real, PollFlags::IN))
                && ioctl_fionread(real) == Ok(0)
        };
        self.position == 0 && (!self.is_exhausted || real.is_none_or(is_empty))
    }
}

pub struct ReplayedInput {
    /// `None` if this launcher was not given it.
    tap: Option<Tap>,
    number: i32,
    /// Not empty once any launcher has taken input.
    was_taken: File,
    started: Once,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// It ends with the last byte that we have seen.
    spool: Spool,
    taken: u64,
    has_ended: bool,
    /// When we found that, if it was not known from the start.
    ended_at: Option<Instant>,
    /// How much has gone into the guest's pipe.
    fed: u64,
    writer: Option<Arc<OwnedFd>>,
    /// Only to ask how much is still in the pipe. `None` once a relay feeds it.
    reader: Option<OwnedFd>,
    pause: Duration,
    alarm: Alarm,
    failure: Option<String>,
}

impl ReplayedInput {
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
            has_ended || is_untouched,
            "{} was a pipe that the job had not finished reading, and cannot be read again",
            stream_name(number)
        );
        let state = Mutex::new(State {
            spool: Spool::new(fence.scratch_file()?, saved.position),
            taken: saved.position,
            has_ended,
            ended_at: None,
            fed: saved.position,
            writer: None,
            reader: None,
            pause: SHORTEST_PAUSE,
            alarm: Alarm::default(),
            failure: None,
        });
        let (tap, started, changed) =
            (real.map(Tap::new).transpose()?, Once::new(), Condvar::new());
        Ok(Arc::new(ReplayedInput { tap, number, was_taken, started, state, changed }))
    }

    /// Returns the guest's end of a new pipe, which goes on from `position`.
    pub fn attach(&self, alarm: Alarm, position: u64) -> Result<OwnedFd> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&writer, OFlags::NONBLOCK)?;
        let mut state = self.state.lock();
        (state.fed, state.writer) = (position, Some(Arc::new(writer)));
        (state.reader, state.alarm) = (Some(reader.try_clone()?), alarm);
        self.changed.notify_all();
        Ok(reader)
    }

    /// The guest is about to wait for it.
    pub fn start(self: &Arc<Self>) -> Result<()> {
        ensure!(
            self.tap.is_some() || self.state.lock().has_ended,
            "{} was a pipe, and the program now wants it: go on with the job, and give it that \
             pipe again",
            stream_name(self.number)
        );
        self.started.call_once(|| {
            let this = Arc::downgrade(self);
            start_thread("origin-feed", move || {
                while let Some(this) = this.upgrade() {
                    let mut state = this.state.lock();
                    // The guest's pipe stays open, so that it takes no failure for the end.
                    if this.or_halt(&mut state, |state| this.advance(state)).is_err() {
                        break;
                    }
                }
            });
        });
        Ok(())
    }

    /// Takes what the guest has read.
    pub fn settle(&self) -> Result<()> {
        self.or_halt(&mut self.state.lock(), |state| self.take_read(state))?;
        self.changed.notify_all();
        Ok(())
    }

    fn or_halt<T>(
        &self,
        state: &mut MutexGuard<State>,
        act: impl FnOnce(&mut MutexGuard<State>) -> Result<T>,
    ) -> Result<T> {
        if let Some(why) = &state.failure {
            bail!("{why}");
        }
        let outcome = act(state).with_context(|| format!("reading {}", stream_name(self.number)));
        outcome.inspect_err(|error| {
            state.failure = Some(format!("{error:#}"));
            state.alarm.halt(error);
        })
    }

    /// Returns how much the guest has read.
    fn take_read(&self, state: &mut State) -> Result<u64> {
        let Some(reader) = &state.reader else { return Ok(state.taken) };
        let position = state.fed - ioctl_fionread(reader)?;
        if let Some(tap) = self.tap.as_ref().filter(|_| state.taken < position) {
            self.will_take(state)?;
            tap.take(&state.spool.read(state.taken, position - state.taken)?)?;
            (state.taken, state.pause) = (position, SHORTEST_PAUSE);
        }
        Ok(position)
    }

    fn will_take(&self, state: &State) -> Result<()> {
        if state.taken == 0 {
            self.was_taken.set_len(1)?;
            self.was_taken.sync_data()?;
        }
        Ok(())
    }

    fn advance(&self, state: &mut MutexGuard<State>) -> Result<()> {
        self.take_read(state)?;
        let Some(writer) = state.writer.clone() else {
            self.pause(state);
            return Ok(());
        };
        let (end, seen) = (state.spool.end(), state.spool.end() - state.taken);
        if state.fed < end {
            let bytes = state.spool.read(state.fed, PIECE.min(end - state.fed))?;
            match rustix::io::write(&writer, &bytes) {
                Err(Errno::AGAIN) => {
                    MutexGuard::unlocked(state, || becomes_ready(&writer, PollFlags::OUT));
                }
                count => state.fed += count? as u64,
            }
        } else if state.has_ended {
            state.writer = None;
        } else if let Err(full) = state.spool.make_room() {
            state.alarm.tell_of(self.number, full);
            self.pause(state);
        } else if seen >= PIECE || !self.look(state, seen)? {
            self.pause(state);
        }
        Ok(())
    }

    /// False if it found nothing new, and has not waited either.
    fn look(&self, state: &mut MutexGuard<State>, seen: u64) -> Result<bool> {
        let tap = self.tap.as_ref().expect("without one, the input has ended");
        if seen == 0 && !MutexGuard::unlocked(state, || becomes_ready(&tap.real, PollFlags::IN)) {
            return Ok(true);
        }
        if tap.is_blind() && ioctl_fionread(&tap.real) != Ok(0) {
            self.will_take(state)?;
        }
        match tap.look(seen)? {
            None => (state.has_ended, state.ended_at) = (true, Some(Instant::now())),
            Some(bytes) if bytes.is_empty() => return Ok(false),
            Some(bytes) => state.spool.add(&bytes),
        }
        if tap.is_blind() {
            state.taken = state.spool.end();
        }
        Ok(true)
    }

    fn pause(&self, state: &mut MutexGuard<State>) {
        let pause = state.pause;
        state.pause = PAUSE.min(2 * pause);
        self.changed.wait_for(state, pause);
    }

    pub fn cut(&self) -> Result<SavedInput> {
        let mut state = self.state.lock();
        let position = self.or_halt(&mut state, |state| self.take_read(state))?;
        Ok(SavedInput { position, is_exhausted: state.has_ended && position == state.spool.end() })
    }

    pub fn takes_room(&self) -> bool {
        self.state.lock().spool.takes_room()
    }

    pub fn has_ended_since(&self, moment: Instant) -> bool {
        self.state.lock().ended_at.is_some_and(|ended| ended >= moment)
    }

    pub fn commit(&self, position: u64) {
        self.state.lock().spool.forget_before(position);
    }
}
