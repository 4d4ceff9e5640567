//! Output that is held until a checkpoint or the exit commits it.
//!
//! Positions count bytes since the job began: `released <= committed <= end`.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use rustix::fs::{FileType, fstat};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::disk;
use tessellate_hostfs::terminal::tell;
use tessellate_rollback::{Fence, Sink, lacks};
use tessellate_types::Block;

use crate::archive::Archive;
use crate::borders::{Borders, SavedBorders};
use crate::intake::Intake;
use crate::ladle::Ladle;
use crate::progress::Progress;
use crate::release::Release;
use crate::spool::Spool;
use crate::{Alarm, stream_name};

pub(super) const BLOCK: u64 = 1 << 20;
pub(super) const OPENING_LEN: usize = 64;

/// The bytes that the reader had not taken when it was saved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedOutput {
    pub start: u64,
    pub end: u64,
    pub(crate) blocks: Vec<Block>,
    /// The job's first bytes, by which a user can tell where an adoption came.
    pub opening: Vec<u8>,
    /// The hash of the bytes before `start`, if the archive has them.
    pub archived: Option<[u8; 32]>,
    pub(crate) borders: Option<SavedBorders>,
}

pub struct HeldOutput {
    /// `None` if this launcher was not given it.
    pub(super) real: Option<Arc<OwnedFd>>,
    pub(super) number: i32,
    pub(super) progress: Mutex<Progress>,
    pub(super) state: Mutex<State>,
    pub(super) has_released: Condvar,
    /// Of the real one.
    pub(super) kind: FileType,
    /// If that is a pipe.
    pub(super) ladle: Option<Ladle>,
    /// Of the intake, when that was last looked at. To ask waits for no disk.
    pub(super) was_open: AtomicBool,
}

pub(super) struct State {
    pub spool: Spool,
    pub borders: Borders,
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
    /// Each byte is committed as it comes.
    is_flowing: bool,
    /// The job is stopping, so the reader's going may be the signal's work.
    pub hides_end: bool,
    /// The guest has closed it for good. These are the launcher's descriptors of it, by their numbers.
    pub to_close: Vec<(i32, Arc<OwnedFd>)>,
    pub intake: Intake,
    pub alarm: Alarm,
}

impl SavedOutput {
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().chain(self.borders.iter().flat_map(|it| &it.blocks))
    }
}

impl State {
    pub fn add(&mut self, bytes: &[u8], is_firm: bool) {
        self.add_bytes(bytes);
        self.borders.add(bytes.len() as u64, is_firm);
    }

    /// Their border is still to be noted.
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.spool.add(bytes);
        self.opening.extend(bytes.iter().take(OPENING_LEN - self.opening.len()));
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
        (spool, borders): (Spool, Borders),
        archive: Option<Archive>,
    ) -> Result<Arc<HeldOutput>> {
        ensure!(real.is_some() || released == saved.end, lacks(number));
        let progress = Progress::new(fence, number);
        let state = State {
            spool,
            borders,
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
            is_flowing: false,
            hides_end: false,
            to_close: Vec::new(),
            intake: Intake::new(fence)?,
            alarm: Alarm::default(),
        };
        let (progress, state, has_released) = (progress.into(), state.into(), Condvar::new());
        let mode = real.as_ref().map(fstat).transpose()?.map(|it| it.st_mode);
        let kind = mode.map_or(FileType::Unknown, FileType::from_raw_mode);
        let (ladle, was_open) =
            (kind.is_fifo().then(Ladle::new).transpose()?, real.is_some().into());
        Ok(Arc::new(HeldOutput {
            real,
            number,
            progress,
            state,
            has_released,
            kind,
            ladle,
            was_open,
        }))
    }

    /// Forgets what came after `end`, and returns the guest's end of a new pipe.
    pub fn attach(self: &Arc<Self>, fence: &Arc<Fence>, alarm: Alarm, end: u64) -> Result<OwnedFd> {
        let mut state = self.state.lock();
        assert!(state.committed <= end, "a rollback is to the last commit");
        state.spool.forget_after(end);
        state.borders.forget_after(end)?;
        state.opening.truncate(end as usize);
        (state.fence, state.alarm) = (fence.clone(), alarm);
        (state.is_flowing, state.knows_of_loss) = (false, false);
        self.open_intake(&mut state)
    }

    pub fn has_refused_write(&self) {
        self.state.lock().knows_of_loss = true;
    }

    pub fn hide_end(&self) {
        self.state.lock().hides_end = true;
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
        let mut state = self.state.lock();
        let mut at = state.committed;
        while at < end {
            let next = state.borders.firm_after(&state.spool, at, end)?;
            state.spool.extract(at, next - at)?.write_all(real)?;
            at = next;
        }
        Ok(())
    }

    /// Returns the length of all that the guest has written. It must be stopped.
    pub fn cut(self: &Arc<Self>) -> Result<u64> {
        let mut state = self.state.lock();
        self.drain(&mut state)?;
        state.borders.close();
        Ok(state.spool.end())
    }

    /// For as long as no rollback can pass the present moment, there is no reason to hold anything.
    pub fn let_flow(self: &Arc<Self>, is_flowing: bool) {
        let mut state = self.state.lock();
        state.is_flowing = is_flowing;
        self.flow(&mut state);
    }

    pub(super) fn flow(self: &Arc<Self>, state: &mut State) {
        if state.is_flowing {
            let end = state.spool.end();
            self.release_up_to(state, end);
        }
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
        let (archive, borders) = (state.archive.as_ref(), state.borders.archive.as_ref());
        let files = Vec::from_iter(archive.into_iter().chain(borders).map(|it| it.file.clone()));
        let archived = archive.and_then(|it| it.hash_before(start));
        let borders = state.borders.to_save(end);
        drop(state);
        if let Err(error) = files.iter().filter(|_| start > 0).try_for_each(disk::sync) {
            self.give_up_archive(&mut self.state.lock(), &error);
        }
        let blocks = self.save_part(|it| &it.spool, start..end, sink);
        let borders = borders.and_then(|(mut saved, end)| {
            saved.blocks = self.save_part(|it| &it.borders.list, saved.start..end, sink)?;
            Ok(saved)
        });
        let mut state = self.state.lock();
        state.saving_from = None;
        self.forget_released(&mut state);
        let opening = state.opening.iter().take(end as usize).copied().collect();
        Ok(SavedOutput { start, end, blocks: blocks?, opening, archived, borders: Some(borders?) })
    }

    fn save_part(
        &self,
        spool: fn(&State) -> &Spool,
        part: Range<u64>,
        sink: &mut dyn Sink,
    ) -> io::Result<Vec<Block>> {
        let save = |at| {
            let bytes = spool(&self.state.lock()).read(at, BLOCK.min(part.end - at))?;
            sink.append(&bytes)
        };
        part.clone().step_by(BLOCK as usize).map(save).collect()
    }

    pub(super) fn forget_released(&self, state: &mut State) {
        let end = state.saving_from.unwrap_or(self.needed_from(state));
        let archive = state.archive.as_mut().filter(|_| end > state.spool.start());
        if let Some(Err(error)) = archive.map(|it| it.extend(&state.spool, end)) {
            self.give_up_archive(state, &error);
        }
        state.spool.forget_before(end);
        state.borders.forget_before(end);
    }

    /// The job goes on without it. If it cannot be removed, a newer launcher has it, or the disk has failed.
    pub(super) fn give_up_archive(&self, state: &mut State, why: &dyn Display) {
        state.borders.archive.take().inspect(|it| _ = it.discard(&state.fence));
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
        let mut state = self.state.lock();
        (state.archive, state.borders.archive) = (None, None);
    }

    pub fn commit(self: &Arc<Self>, end: u64) {
        self.release_up_to(&mut self.state.lock(), end);
    }
}
