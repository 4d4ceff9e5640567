//! Output that is held until a checkpoint or the exit commits it.
//!
//! Positions count bytes since the job began: `released <= committed <= end`.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Condvar, Mutex};
use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::ioctl_fionread;
use rustix::pipe::{PipeFlags, pipe_with};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::terminal::tell;
use tessellate_hostfs::{disk, reopen, start_thread};
use tessellate_rollback::{Fence, Sink, Source, lacks};
use tessellate_types::Block;

use crate::archive::Archive;
use crate::progress::Progress;
use crate::release::Release;
use crate::replayed::END_DELAY;
use crate::spool::Spool;
use crate::{Alarm, PAUSE, becomes_ready, events_now, stream_name};

pub(super) const BLOCK: u64 = 1 << 20;
const OPENING_LEN: usize = 64;
/// While the reader is this far behind what it may have, the guest waits, as it would for a pipe.
const MOST_BEHIND: u64 = 64 << 20;
/// A checkpoint is asked for once the uncommitted bytes take this part of the free room. It copies
/// them twice, perhaps to the same disk, while the guest writes on.
const SHARE_OF_ROOM: u64 = 16;

/// The bytes that the reader had not taken when it was saved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedOutput {
    pub start: u64,
    pub end: u64,
    pub blocks: Vec<Block>,
    /// The job's first bytes, by which a user can tell where an adoption came.
    pub opening: Vec<u8>,
    /// The hash of the bytes before `start`, if the archive has them.
    pub archived: Option<[u8; 32]>,
}

pub struct HeldOutput {
    /// `None` if this launcher was not given it.
    pub(super) real: Option<Arc<OwnedFd>>,
    pub(super) number: i32,
    pub(super) progress: Mutex<Progress>,
    pub(super) state: Mutex<State>,
    pub(super) has_released: Condvar,
}

pub(super) struct State {
    pub spool: Spool,
    pub released: u64,
    pub committed: u64,
    pub last_write_len: usize,
    pub release: Release,
    pub fence: Arc<Fence>,
    /// The guest has had the error that Linux gives, so what it does about that stands.
    pub knows_of_loss: bool,
    /// For the user, once something is released.
    pub notice: Option<String>,
    /// It has all that the spool has forgotten.
    archive: Option<Archive>,
    opening: Vec<u8>,
    /// A save is reading the spool from here on.
    saving_from: Option<u64>,
    /// The end of the spool when we last looked at the free room.
    looked_at: u64,
    /// What was committed when we last asked for a checkpoint for want of room.
    asked_after: Option<u64>,
    /// Each byte is committed as it comes.
    is_flowing: bool,
    /// The job is stopping, so the reader's going may be the signal's work.
    hides_end: bool,
    /// When we found that the reader has gone.
    deserted_at: Option<Instant>,
    /// The guest has closed it for good. These are the launcher's descriptors of it, by their numbers.
    pub to_close: Vec<(i32, Arc<OwnedFd>)>,
    inlet: Inlet,
    alarm: Alarm,
}

/// Our hold on the guest's pipe.
enum Inlet {
    None,
    Open(Arc<OwnedFd>),
    /// An end for writing. The guest's writes fail, and we can still get at its earlier ones.
    Shut(OwnedFd),
}

impl SavedOutput {
    pub(super) fn load(
        &self,
        fence: &Fence,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Spool> {
        let mut spool = Spool::new(fence.scratch_file()?, self.start);
        if let Some(source) = source {
            for block in &self.blocks {
                spool.make_room().map_err(|full| full.error).context("cannot hold output")?;
                spool.add(&source.read(block)?);
            }
        }
        Ok(spool)
    }
}

impl HeldOutput {
    /// Goes on from byte `released`.
    pub(super) fn take_over(
        number: i32,
        real: Option<Arc<OwnedFd>>,
        fence: &Arc<Fence>,
        saved: &SavedOutput,
        released: u64,
        spool: Spool,
        archive: Option<Archive>,
    ) -> Result<Arc<HeldOutput>> {
        ensure!(real.is_some() || released == saved.end, lacks(number));
        let progress = Progress::new(fence, number);
        let state = State {
            spool,
            released,
            committed: released,
            last_write_len: 0,
            opening: saved.opening.clone(),
            release: Release::Idle,
            fence: fence.clone(),
            knows_of_loss: false,
            notice: None,
            archive,
            saving_from: None,
            looked_at: 0,
            asked_after: None,
            is_flowing: false,
            hides_end: false,
            deserted_at: None,
            to_close: Vec::new(),
            inlet: Inlet::None,
            alarm: Alarm::default(),
        };
        let (progress, state, has_released) = (progress.into(), state.into(), Condvar::new());
        Ok(Arc::new(HeldOutput { real, number, progress, state, has_released }))
    }

    /// Forgets what came after `end`, and returns the guest's end of a new pipe.
    pub fn attach(self: &Arc<Self>, fence: &Arc<Fence>, alarm: Alarm, end: u64) -> Result<OwnedFd> {
        let (inlet, guests) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&inlet, OFlags::NONBLOCK)?;
        let mut state = self.state.lock();
        assert!(state.committed <= end, "a rollback is to the last commit");
        state.spool.forget_after(end);
        state.opening.truncate(end as usize);
        let inlet = Arc::new(inlet);
        let (this, watched) = (Arc::downgrade(self), Arc::downgrade(&inlet));
        (state.fence, state.alarm, state.inlet) = (fence.clone(), alarm, Inlet::Open(inlet));
        (state.is_flowing, state.knows_of_loss) = (false, false);
        start_thread("origin-hold", move || while collect(&this, &watched).is_some() {});
        Ok(guests)
    }

    pub fn has_refused_write(&self) {
        self.state.lock().knows_of_loss = true;
    }

    pub fn hide_end(&self) {
        self.state.lock().hides_end = true;
    }

    /// For bytes that the shut pipe has refused, after the guest was told that they were written.
    pub fn keep_acknowledged(self: &Arc<Self>, bytes: &[u8]) -> Result<()> {
        let mut state = self.state.lock();
        self.drain(&mut state)?;
        self.add(&mut state, bytes);
        Ok(())
    }

    pub(crate) fn holds_any(&self) -> bool {
        let state = self.state.lock();
        state.committed < state.spool.end()
    }

    pub fn released(&self) -> u64 {
        self.state.lock().released
    }

    pub fn committed(&self) -> u64 {
        self.state.lock().committed
    }

    /// Writes what is not committed, and takes no note of that.
    pub fn show_up_to(&self, end: u64) -> Result<()> {
        let Some(real) = &self.real else { return Ok(()) };
        let (mut real, state) = (File::from(real.try_clone()?), self.state.lock());
        for at in (state.committed..end).step_by(BLOCK as usize) {
            real.write_all(&state.spool.read(at, BLOCK.min(end - at))?)?;
        }
        Ok(())
    }

    /// Returns the length of all that the guest has written. It must be stopped.
    pub fn cut(self: &Arc<Self>) -> Result<u64> {
        let mut state = self.state.lock();
        self.drain(&mut state).map(|_| state.spool.end())
    }

    /// For as long as no rollback can pass the present moment, there is no reason to hold anything.
    pub fn let_flow(self: &Arc<Self>, is_flowing: bool) {
        let mut state = self.state.lock();
        state.is_flowing = is_flowing;
        self.flow(&mut state);
    }

    fn flow(self: &Arc<Self>, state: &mut State) {
        if state.is_flowing {
            let end = state.spool.end();
            self.release_up_to(state, end);
        }
    }

    /// Moves what is in the guest's pipe to the spool, and returns how much that was.
    fn drain(self: &Arc<Self>, state: &mut State) -> Result<usize> {
        let inlet = match &state.inlet {
            Inlet::None => return Ok(0),
            Inlet::Open(inlet) => inlet.clone(),
            Inlet::Shut(pipe) => reopen(pipe, OFlags::RDONLY | OFlags::NONBLOCK)?.into(),
        };
        let mut bytes = vec![0; ioctl_fionread(&inlet)? as usize];
        if bytes.is_empty() {
            return Ok(0);
        }
        if self.real.is_none() {
            bail!(lacks(self.number));
        }
        let count = rustix::io::read(inlet, &mut bytes)?;
        self.add(state, &bytes[..count]);
        Ok(count)
    }

    fn add(self: &Arc<Self>, state: &mut State, bytes: &[u8]) {
        state.spool.add(bytes);
        state.opening.extend(bytes.iter().take(OPENING_LEN - state.opening.len()));
        self.flow(state);
    }

    /// For a checkpoint that may be committed with a failed write in it. No later reader could get the whole.
    pub(crate) fn accept_loss(&self) -> Result<()> {
        let (why, mut state) =
            ("its reader has gone, and the program has run on", self.state.lock());
        ensure!(!state.hides_end || state.archive.is_none(), "{}: {why}", stream_name(self.number));
        self.give_up_archive(&mut state, &why);
        Ok(())
    }

    pub fn knows_of_loss(&self) -> bool {
        self.state.lock().knows_of_loss
    }

    pub fn save(&self, end: u64, sink: &mut dyn Sink) -> Result<SavedOutput> {
        let mut state = self.state.lock();
        let start = self.needed_from(&state).max(state.spool.start()).min(end);
        state.saving_from = Some(start);
        self.forget_released(&mut state);
        let archive = state.archive.as_ref().map(|it| it.file.clone());
        let archived = state.archive.as_ref().and_then(|it| it.hash_before(start));
        drop(state);
        if let Some(Err(error)) = archive.filter(|_| start > 0).map(disk::sync) {
            self.give_up_archive(&mut self.state.lock(), &error);
        }
        let blocks = (start..end).step_by(BLOCK as usize).map(|at| {
            let bytes = self.state.lock().spool.read(at, BLOCK.min(end - at))?;
            sink.append(&bytes)
        });
        let blocks = blocks.collect::<Result<_, _>>();
        let mut state = self.state.lock();
        state.saving_from = None;
        self.forget_released(&mut state);
        let opening = state.opening.iter().take(end as usize).copied().collect();
        Ok(SavedOutput { start, end, blocks: blocks?, opening, archived })
    }

    pub(super) fn forget_released(&self, state: &mut State) {
        let end = state.saving_from.unwrap_or(self.needed_from(state));
        let archive = state.archive.as_mut().filter(|_| end > state.spool.start());
        if let Some(Err(error)) = archive.map(|it| it.extend(&state.spool, end)) {
            self.give_up_archive(state, &error);
        }
        state.spool.forget_before(end);
    }

    /// The job goes on without it. If it cannot be removed, a newer launcher has it, or the disk has failed.
    fn give_up_archive(&self, state: &mut State, why: &dyn Display) {
        if state.archive.take().is_some_and(|it| it.discard(&state.fence).is_ok()) {
            tell(&format!(
                "warning: no copy of {} is kept any more ({why}), so after a stop only `tessellate \
                 resume` can go on",
                stream_name(self.number)
            ));
        }
    }

    /// For when no later checkpoint will be taken, which might lack what is released from now on.
    pub fn close_archive(&self) {
        self.state.lock().archive = None;
    }

    pub fn commit(self: &Arc<Self>, end: u64) {
        self.release_up_to(&mut self.state.lock(), end);
    }
}

impl State {
    /// The guest finds out at its next write that the reader has gone, as it would have.
    fn shut_inlet(&mut self, inlet: &OwnedFd) -> Result<()> {
        self.inlet = Inlet::Shut(reopen(inlet, OFlags::WRONLY | OFlags::NONBLOCK)?);
        Ok(())
    }

    /// On a disk that is full, no checkpoint may be able to release them.
    fn ask_for_checkpoint_if_large(&mut self) {
        let end = self.spool.end();
        if end.abs_diff(self.looked_at) < BLOCK || self.asked_after == Some(self.committed) {
            return;
        }
        self.looked_at = end;
        let held = end.saturating_sub(self.committed);
        if self.spool.free_bytes().is_ok_and(|free| held > free / SHARE_OF_ROOM) {
            self.asked_after = Some(self.committed);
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
    matches!(&state.inlet, Inlet::Open(current) if Arc::ptr_eq(current, &inlet)).then_some(())?;
    let alarm = state.alarm.clone();
    if state.release == Release::NoReader && !state.hides_end {
        if state.deserted_at.get_or_insert_with(Instant::now).elapsed() < END_DELAY {
            output.has_released.wait_for(&mut state, PAUSE);
            return Some(());
        }
        return state.shut_inlet(&inlet).map_err(|error| alarm.halt(&error)).ok();
    }
    if !is_ready {
        return Some(());
    }
    let room = state.spool.make_room().map_err(|full| {
        output.give_up_archive(&mut state, &full.error);
        alarm.tell_of(&stream_name(output.number), full);
    });
    let is_behind = state.committed - state.released > MOST_BEHIND;
    if room.is_err() || is_behind && state.release == Release::UnderWay {
        output.has_released.wait_for(&mut state, PAUSE);
        return Some(());
    }
    let count = output.drain(&mut state).map_err(|error| alarm.halt(&error)).ok()?;
    state.ask_for_checkpoint_if_large();
    // A cut may have got there first, so look again while nothing else can drain it.
    (count > 0 || events_now(&inlet, PollFlags::IN) != PollFlags::HUP).then_some(())
}
