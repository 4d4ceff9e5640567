//! Input that can be read only once, and is therefore kept until a checkpoint has passed it.
//!
//! The guest's pipe is fed with copies, and a byte is taken from the real one only when it has
//! left the guest's. Positions count bytes since the job began.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Once, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use blake3::Hasher;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PipeFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with};
use tessellate_hostfs::{Inode, Location, reopen, start_thread};
use tessellate_rollback::Fence;

use crate::again::{SavedInput, Skipped, Takings};
use crate::borders::Borders;
use crate::feed::{fits, size_to_hold};
use crate::spool::Spool;
use crate::tap::{PIECE, SHORTEST_PAUSE, Tap};
use crate::{Alarm, Break, PAUSE, Streams, becomes_ready, events_now};

/// A signal that stops the job may kill the writer a moment sooner. So the guest learns this late of the end
/// of a long stream, and the stop can still take a checkpoint.
pub(crate) const END_DELAY: Duration = Duration::from_millis(100);
const LONG_STREAM: u64 = 1 << 20;
/// A writer that is silent for longer may not be just slow.
const ANSWER_PATIENCE: Duration = Duration::from_secs(15);

pub struct ReplayedInput {
    label: String,
    name: Option<Location>,
    /// Whether this launcher was.
    was_given: bool,
    /// What to do if it was not, unless that is to give it again.
    pub(crate) remedy: OnceLock<&'static str>,
    takings: Takings,
    started: Once,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// `None` if it was not given, or has been closed.
    tap: Option<Arc<Tap>>,
    is_in_takings: bool,
    /// Of what the guest has read, of what it had at the last cut, and of what the spool has forgotten.
    hashers: Option<[Hasher; 3]>,
    /// Where this epoch began.
    first: SavedInput,
    /// The job is stopping, so an end may be the signal's work.
    hides_end: bool,
    /// A child may read on when the guest has closed it.
    is_inherited: bool,
    /// It ends with the last byte that we have seen.
    spool: Spool,
    /// Of the looks at the real one, each of which found whole writes.
    borders: Borders,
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
    /// Since when the guest has been asking for it in vain.
    wanted_since: Option<Instant>,
}

impl ReplayedInput {
    /// What an earlier launcher took is gone with it, which matters if the guest could read on.
    pub fn new(
        number: i32,
        real: Option<Arc<OwnedFd>>,
        fence: &Fence,
        saved: &SavedInput,
        is_open: bool,
        is_rerun: bool,
    ) -> Result<Arc<ReplayedInput>> {
        let (label, takings) = (saved.label(number), Takings::open(fence, number)?);
        let tap = real.map(Tap::new).transpose()?;
        let Skipped { hasher, surplus } =
            saved.take_up((&label, tap.as_ref()), &takings, is_open, is_rerun)?;
        let (mut spool, was_given) =
            (Spool::new(fence.scratch_file()?, saved.position), tap.is_some());
        let mut borders = Borders::new(Spool::new(fence.scratch_file()?, 0), saved.position);
        spool.add(&surplus);
        borders.add(surplus.len() as u64, true);
        let is_in_takings = hasher.as_ref().is_some_and(|it| it.count() > 0);
        tap.iter().filter(|_| is_in_takings).try_for_each(|it| takings.add(&it.real))?;
        let state = Mutex::new(State {
            tap: tap.map(Arc::new),
            is_in_takings,
            hashers: hasher.map(|it| [it.clone(), it.clone(), it]),
            first: saved.clone(),
            hides_end: false,
            is_inherited: false,
            taken: spool.end(),
            spool,
            borders,
            has_ended: saved.is_exhausted || !is_open,
            ended_at: None,
            fed: saved.position,
            writer: None,
            reader: None,
            pause: SHORTEST_PAUSE,
            alarm: Alarm::default(),
            failure: None,
            wanted_since: None,
        });
        let (name, started, changed) = (saved.name.clone(), Once::new(), Condvar::new());
        Ok(Arc::new(ReplayedInput {
            label,
            name,
            was_given,
            remedy: OnceLock::new(),
            takings,
            started,
            state,
            changed,
        }))
    }

    /// Returns the guest's end of a new pipe, which goes on from where `saved` has it.
    pub fn attach(&self, alarm: Alarm, saved: &SavedInput) -> Result<OwnedFd> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&writer, OFlags::NONBLOCK)?;
        let mut state = self.state.lock();
        (state.fed, state.writer) = (saved.position, Some(Arc::new(writer)));
        state.forget_before(saved.position);
        state.hashers.iter_mut().for_each(|[read, _, forgotten]| read.clone_from(forgotten));
        (state.first, state.wanted_since) = (saved.clone(), None);
        (state.reader, state.alarm) = (Some(reader.try_clone()?), alarm);
        self.changed.notify_all();
        Ok(reader)
    }

    /// The guest is about to wait for it.
    pub fn start(self: &Arc<Self>) -> Result<()> {
        ensure!(
            self.was_given || self.state.lock().has_ended,
            "{} was a pipe, and the program now wants it: {}",
            self.label,
            self.remedy.get().unwrap_or(&"go on with the job, and give it that pipe again")
        );
        self.state.lock().wanted_since.get_or_insert_with(Instant::now);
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

    /// The real stream, if the guest has long been asking for more of it.
    pub(crate) fn long_awaited(&self) -> Option<Arc<OwnedFd>> {
        let mut state = self.state.lock();
        let is_starved = state.wanted_since.is_some_and(|it| it.elapsed() > ANSWER_PATIENCE)
            && !state.has_ended
            && self.take_read(&mut state).is_ok_and(|read| read == state.spool.end());
        state.tap.as_ref().filter(|_| is_starved).map(|it| it.real.clone())
    }

    /// Takes what the guest has read.
    pub fn settle(&self) -> Result<()> {
        self.or_halt(&mut self.state.lock(), |state| {
            self.take_read(state)?;
            // Or each piece of a replay would wait for another thread.
            let writer = state.writer.clone().filter(|_| state.fed < state.taken);
            writer.map(|it| state.feed(&it)).transpose()
        })?;
        self.state.lock().wanted_since = None;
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
        let outcome = act(state).with_context(|| format!("reading {}", self.label));
        outcome.inspect_err(|error| {
            state.failure = Some(format!("{error:#}"));
            state.alarm.halt(error);
        })
    }

    /// Returns how much the guest has read.
    fn take_read(&self, state: &mut State) -> Result<u64> {
        let Some(reader) = &state.reader else { return Ok(state.taken) };
        let position = state.fed - ioctl_fionread(reader)?;
        if let Some([read, ..]) = &mut state.hashers {
            read.update(&state.spool.read(read.count(), position.saturating_sub(read.count()))?);
        }
        if let Some(tap) = state.tap.clone().filter(|_| state.taken < position) {
            self.will_take(state, &tap)?;
            tap.take(&state.spool.read(state.taken, position - state.taken)?)?;
            (state.taken, state.pause) = (position, SHORTEST_PAUSE);
        }
        Ok(position)
    }

    fn will_take(&self, state: &mut State, tap: &Tap) -> Result<()> {
        if !std::mem::replace(&mut state.is_in_takings, true) {
            self.takings.add(&tap.real)?;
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
            if !state.feed(&writer)? {
                self.pause(state);
            }
        } else if state.has_ended && state.is_end_in_doubt() {
            self.pause(state);
        } else if state.has_ended {
            state.ended_at.inspect(|_| state.alarm.1.note(Break::Input));
            state.writer = None;
        } else if let Err(full) = state.spool.make_room() {
            state.alarm.tell_of(&self.label, full);
            self.pause(state);
        } else if seen >= PIECE || !self.look(state, seen)? {
            self.pause(state);
        }
        Ok(())
    }

    /// False if it found nothing new, and has not waited either.
    fn look(&self, state: &mut MutexGuard<State>, seen: u64) -> Result<bool> {
        let tap = state.tap.clone();
        let Some(tap) = tap else {
            // It may yet be closed at the same place.
            return Ok(false);
        };
        if seen == 0 && !MutexGuard::unlocked(state, || becomes_ready(&tap.real, PollFlags::IN)) {
            return Ok(true);
        }
        if tap.is_blind() && ioctl_fionread(&tap.real) != Ok(0) {
            self.will_take(state, &tap)?;
        }
        match tap.look(seen)? {
            None => (state.has_ended, state.ended_at) = (true, Some(Instant::now())),
            Some(bytes) if bytes.is_empty() => return Ok(false),
            Some(bytes) => {
                state.spool.add(&bytes);
                state.borders.add(bytes.len() as u64, true);
            }
        }
        if tap.is_blind() {
            state.taken = state.spool.end();
            state.borders.close();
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
        let has_seen_end =
            state.ended_at.is_some() && state.writer.is_none() && position == state.spool.end();
        let hash = state.hashers.as_mut().map(|[read, at_cut, _]| {
            at_cut.clone_from(read);
            read.finalize().into()
        });
        let first = Some(&state.first).filter(|it| it.position == position);
        Ok(SavedInput {
            position,
            is_exhausted: has_seen_end || first.is_some_and(|it| it.is_exhausted),
            hash: hash.or(first.and_then(|it| it.hash)),
            name: self.name.clone(),
        })
    }

    fn is_ahead(&self) -> bool {
        let mut state = self.state.lock();
        self.name.is_some() || !self.take_read(&mut state).is_ok_and(|read| read == state.taken)
    }

    pub fn takes_room(&self) -> bool {
        self.state.lock().spool.takes_room()
    }

    pub fn has_begun_since_commit(&self) -> bool {
        let state = self.state.lock();
        state.spool.start() == 0 && state.taken > 0
    }

    pub fn hide_end(&self) {
        self.state.lock().hides_end = true;
    }

    pub fn commit(&self, position: u64) {
        self.state.lock().forget_before(position);
    }
}

/// For a named pipe, which unlike others may have one reader or writer after another.
impl ReplayedInput {
    pub fn will_be_inherited(&self) {
        self.state.lock().is_inherited = true;
    }

    pub fn was_closed(&self) -> Result<()> {
        self.settle()?;
        let mut state = self.state.lock();
        if !state.is_inherited {
            state.tap = None;
        }
        Ok(())
    }

    /// The guest is about to read. Returns whether another writer has come after the end.
    pub fn follow_writers(&self) -> Result<bool> {
        self.or_halt(&mut self.state.lock(), |state| {
            let is_at_end = self.take_read(state)? == state.spool.end();
            ensure!(
                state.tap.is_some() || state.has_ended || !is_at_end,
                "the program had closed it before the rollback, and now reads on"
            );
            let has_writer =
                |tap: &Arc<Tap>| events_now(&tap.real, PollFlags::IN) != PollFlags::HUP;
            let goes_on = is_at_end && state.has_ended && state.tap.iter().any(has_writer);
            if let Some(reader) = state.reader.as_ref().filter(|_| goes_on) {
                state.writer = Some(reopen(reader, OFlags::WRONLY | OFlags::NONBLOCK)?.into());
                (state.has_ended, state.ended_at, state.hashers) = (false, None, None);
                state.first.is_exhausted = false;
            }
            Ok(goes_on)
        })
    }
}

impl Streams {
    /// Whether the real pipe has lost bytes that the guest has yet to read from this one.
    pub fn is_ahead(&self, pipe: Inode) -> bool {
        self.input(pipe).is_some_and(|input| input.is_ahead())
    }
}

impl State {
    /// The guest's pipe only ever holds what the real one has held at once, in whole looks. So a read ends
    /// within a write only where it could have on Linux. Returns whether it has got more.
    fn feed(&mut self, writer: &OwnedFd) -> Result<bool> {
        let held = ioctl_fionread(writer)?;
        let is_replay = self.fed - held < self.taken;
        let end = match is_replay {
            true if held > 0 => return Ok(false),
            true => self.borders.firm_after(&self.spool, self.fed, self.spool.end())?,
            false => self.spool.end(),
        };
        let len = end - self.fed;
        let wanted = if held == 0 { len as usize } else { size_to_hold((held + len) as usize) };
        let mut capacity = fcntl_getpipe_size(writer)?;
        if capacity < wanted {
            capacity = fcntl_setpipe_size(writer, wanted).unwrap_or(capacity);
        }
        if !fits(len, held, capacity as u64) {
            return Ok(false);
        }
        match rustix::io::write(writer, &self.spool.read(self.fed, len)?) {
            Err(Errno::AGAIN) => return Ok(false),
            count => self.fed += count? as u64,
        }
        self.pause = SHORTEST_PAUSE;
        Ok(true)
    }

    fn is_end_in_doubt(&self) -> bool {
        let is_fresh = |at: Instant| at.elapsed() < END_DELAY && self.spool.end() >= LONG_STREAM;
        self.ended_at.is_some_and(|at| self.hides_end || is_fresh(at))
    }

    /// `position` is that of a cut, and as a rule of the last.
    fn forget_before(&mut self, position: u64) {
        if let Some([_, at_cut, forgotten]) = &mut self.hashers {
            if at_cut.count() == position {
                forgotten.clone_from(at_cut);
            }
            let mut starts = (forgotten.count()..position).step_by(PIECE as usize);
            let add = |at| {
                self.spool.read(at, PIECE.min(position - at)).map(|it| _ = forgotten.update(&it))
            };
            if starts.try_for_each(add).is_err() {
                self.hashers = None;
            }
        }
        self.spool.forget_before(position);
        self.borders.forget_before(position);
    }
}
