//! How output gets into the spool, with its [borders](crate::borders).
//!
//! The guest's own writes go there directly, each in one step. Its commands write to the pipe, which is
//! emptied before each of those, and whenever it has something.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use rustix::pipe::{PipeFlags, fcntl_setpipe_size, pipe_with};
use tessellate_hostfs::{reopen, start_thread};
use tessellate_rollback::{Fence, lacks};

use crate::borders::by_lines;
use crate::held::{BLOCK, HeldOutput, State};
use crate::ladle::{Ladle, empty};
use crate::release::Release;
use crate::replayed::END_DELAY;
use crate::spool::Spool;
use crate::{PAUSE, becomes_ready, events_now, stream_name};

/// While the reader is this far behind what it may have, the guest waits, as it would for a pipe.
const MOST_BEHIND: u64 = 64 << 20;
/// A checkpoint is asked for once the uncommitted bytes take this part of the free room. It copies
/// them twice, perhaps to the same disk, while the guest writes on.
const SHARE_OF_ROOM: u64 = 16;
/// At this part the guest waits for that checkpoint, but only so long, since none may be possible.
const LARGEST_SHARE: u64 = 6;
const PATIENCE: Duration = Duration::from_secs(30);
const LARGEST_PIPE: usize = 1 << 20;

pub struct Intake {
    inlet: Inlet,
    ladle: Ladle,
    /// What has come of a long write.
    gathered: Spool,
    /// The end of the spool when we last looked at the free room.
    looked_at: u64,
    /// When we last asked for a checkpoint for want of room, and what was committed then.
    asked: Option<(Instant, u64)>,
    /// The guest is to wait for that.
    is_pressed: bool,
    /// When we found that the reader has gone.
    deserted_at: Option<Instant>,
}

/// Our hold on the guest's pipe.
enum Inlet {
    None,
    Open(Arc<OwnedFd>),
    /// An end for writing. The guest's writes fail, and we can still get at its earlier ones.
    Shut(OwnedFd),
}

impl Intake {
    pub fn new(fence: &Fence) -> Result<Intake> {
        let gathered = Spool::new(fence.scratch_file()?, 0);
        let (inlet, ladle) = (Inlet::None, Ladle::new()?);
        Ok(Intake {
            inlet,
            ladle,
            gathered,
            looked_at: 0,
            asked: None,
            is_pressed: false,
            deserted_at: None,
        })
    }
}

impl HeldOutput {
    /// Returns the guest's end of a new pipe.
    pub(super) fn open_intake(self: &Arc<Self>, state: &mut State) -> Result<OwnedFd> {
        let (inlet, guests) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&inlet, OFlags::NONBLOCK)?;
        let inlet = Arc::new(inlet);
        let (this, watched) = (Arc::downgrade(self), Arc::downgrade(&inlet));
        (state.intake.inlet, state.intake.asked) = (Inlet::Open(inlet), None);
        start_thread("origin-hold", move || while collect(&this, &watched).is_some() {});
        Ok(guests)
    }

    /// Whether the guest's write is to be [taken](HeldOutput::take). If not, the pipe has Linux's answer.
    /// It fails with `EINTR` after a brief wait for room.
    pub fn admits(&self, may_wait: bool) -> Result<bool, Errno> {
        let mut state = self.state.lock();
        if self.is_open(&mut state) {
            return Ok(true);
        }
        let is_shut = self.real.is_none() || matches!(state.intake.inlet, Inlet::Shut(_));
        // Only a file never refuses a write for now.
        if is_shut || !may_wait && !self.is_to_file() {
            return Ok(false);
        }
        self.has_released.wait_for(&mut state, PAUSE);
        Err(Errno::INTR)
    }

    /// Each is a whole write, or a few small ones. They are taken with or without room, since the guest may
    /// have been told that they are written. If the reader has gone, they are kept for the next.
    pub fn take<'a>(self: &Arc<Self>, writes: impl IntoIterator<Item = &'a [u8]>) -> Result<()> {
        let mut state = self.state.lock();
        ensure!(self.real.is_some(), lacks(self.number));
        self.drain(&mut state)?;
        writes.into_iter().for_each(|bytes| state.add(bytes, true));
        self.has_taken(&mut state);
        Ok(())
    }

    /// For each chunk of a long write, which comes after `done` bytes. Only one such write may be under way.
    /// False if it should end here for want of room. Linux would keep that write whole only in a file.
    pub fn gather(&self, done: u64, chunk: &[u8]) -> bool {
        let gathered = &mut self.state.lock().intake.gathered;
        gathered.forget_after(gathered.start() + done);
        gathered.add(chunk);
        let is_small = |free| done <= free / LARGEST_SHARE;
        gathered.make_room().is_ok() && gathered.free_bytes().is_ok_and(is_small)
            || self.is_to_file()
    }

    /// As [`HeldOutput::take`], for that write.
    pub fn take_gathered(self: &Arc<Self>) -> Result<()> {
        let state = &mut *self.state.lock();
        self.drain(state)?;
        let (start, end) = (state.intake.gathered.start(), state.intake.gathered.end());
        for at in (start..end).step_by(BLOCK as usize) {
            let bytes = state.intake.gathered.read(at, BLOCK.min(end - at))?;
            state.intake.gathered.forget_before(at + bytes.len() as u64);
            state.add_bytes(&bytes);
            let _ = state.spool.make_room();
        }
        state.borders.add(end - start, true);
        self.has_taken(state);
        Ok(())
    }

    fn has_taken(self: &Arc<Self>, state: &mut State) {
        self.flow(state);
        state.ask_for_checkpoint_if_large();
        self.is_open(state);
    }

    /// A command's long write stays whole only if the pipe has room for all of it.
    pub fn make_room_for_commands(&self) {
        if let Inlet::Open(inlet) = &self.state.lock().intake.inlet {
            let _ = fcntl_setpipe_size(inlet, LARGEST_PIPE);
        }
    }

    pub(super) fn was_open(&self) -> bool {
        self.was_open.load(Relaxed)
    }

    /// Whether more may be added now.
    fn is_open(&self, state: &mut State) -> bool {
        let room = state.spool.make_room().map_err(|full| {
            self.give_up_archive(state, &full.error);
            state.alarm.tell_of(&stream_name(self.number), full);
        });
        let is_behind =
            state.committed - state.released > MOST_BEHIND && state.release == Release::UnderWay;
        let must_wait =
            room.is_err() || is_behind || state.awaits_checkpoint() || state.is_deserted();
        let is_open =
            !must_wait && self.real.is_some() && matches!(state.intake.inlet, Inlet::Open(_));
        self.was_open.store(is_open, Relaxed);
        is_open
    }

    /// Moves what is in the guest's pipe to the spool, and returns whether that was anything.
    pub(super) fn drain(self: &Arc<Self>, state: &mut State) -> Result<bool> {
        let inlet = match &state.intake.inlet {
            Inlet::None => return Ok(false),
            Inlet::Open(inlet) => inlet.clone(),
            Inlet::Shut(pipe) => reopen(pipe, OFlags::RDONLY | OFlags::NONBLOCK)?.into(),
        };
        // Each buffer that is freed by itself can let another writer into a long write.
        let buffers = match self.kind.is_fifo() {
            true => state.intake.ladle.scoop(&inlet)?,
            false => by_lines(&empty(&inlet)?).map(Vec::from).collect(),
        };
        if buffers.is_empty() {
            return Ok(false);
        }
        ensure!(self.real.is_some(), lacks(self.number));
        for (index, buffer) in buffers.iter().enumerate() {
            state.add(buffer, index + 1 == buffers.len());
        }
        self.flow(state);
        Ok(true)
    }
}

impl State {
    fn is_deserted(&self) -> bool {
        self.release == Release::NoReader && !self.hides_end
    }

    /// The guest finds out at its next write that the reader has gone, as it would have.
    fn shut_inlet(&mut self, inlet: &OwnedFd) -> Result<()> {
        self.intake.inlet = Inlet::Shut(reopen(inlet, OFlags::WRONLY | OFlags::NONBLOCK)?);
        Ok(())
    }

    /// Or a fast writer would fill the disk before that has found room there.
    fn awaits_checkpoint(&self) -> bool {
        let is_pending = |(at, committed): (Instant, u64)| {
            committed == self.committed && at.elapsed() < PATIENCE
        };
        self.intake.is_pressed && self.intake.asked.is_some_and(is_pending)
    }

    /// On a disk that is full, no checkpoint may be able to release them.
    fn ask_for_checkpoint_if_large(&mut self) {
        let (end, intake) = (self.spool.end(), &mut self.intake);
        if end.abs_diff(intake.looked_at) < BLOCK {
            return;
        }
        let (held, free) =
            (end.saturating_sub(self.committed), self.spool.free_bytes().unwrap_or(u64::MAX));
        (intake.looked_at, intake.is_pressed) = (end, held > free / LARGEST_SHARE);
        if held > free / SHARE_OF_ROOM && intake.asked.is_none_or(|it| it.1 != self.committed) {
            intake.asked = Some((Instant::now(), self.committed));
            self.alarm.observer().inspect(|observer| observer.wants_checkpoint());
        }
    }
}

/// `None` once the pipe has been replaced or shut, or has no writers.
fn collect(output: &Weak<HeldOutput>, inlet: &Weak<OwnedFd>) -> Option<()> {
    let inlet = inlet.upgrade()?;
    let is_ready = becomes_ready(&inlet, PollFlags::IN);
    let output = output.upgrade()?;
    let mut state = output.state.lock();
    matches!(&state.intake.inlet, Inlet::Open(it) if Arc::ptr_eq(it, &inlet)).then_some(())?;
    let alarm = state.alarm.clone();
    if state.is_deserted() {
        output.was_open.store(false, Relaxed);
        if state.intake.deserted_at.get_or_insert_with(Instant::now).elapsed() < END_DELAY {
            output.has_released.wait_for(&mut state, PAUSE);
            return Some(());
        }
        return state.shut_inlet(&inlet).map_err(|error| alarm.halt(&error)).ok();
    }
    if !is_ready {
        return Some(());
    }
    if output.real.is_some() && !output.is_open(&mut state) {
        output.has_released.wait_for(&mut state, PAUSE);
        return Some(());
    }
    let had_any = output.drain(&mut state).map_err(|error| alarm.halt(&error)).ok()?;
    state.ask_for_checkpoint_if_large();
    // A cut may have got there first, so look again while nothing else can drain it.
    (had_any || events_now(&inlet, PollFlags::IN) != PollFlags::HUP).then_some(())
}
