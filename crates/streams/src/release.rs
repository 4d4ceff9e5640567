//! Passing committed output on to its reader, in the background, because that may be slow.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::MutexGuard;
use rustix::event::PollFlags;
use rustix::fs::{FileType, OFlags, fstat};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{
    PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, tee,
};
use tessellate_hostfs::floor::{Floor, Speaker};
use tessellate_hostfs::terminal::{defer_messages, is_shared, make_way, tell, tell_deferred};
use tessellate_hostfs::{disk, inode_of, reopen, start_thread};
use tessellate_rollback::{Fence, Launch};
use tessellate_sys::descriptor::close_in_place;

use crate::borders::{Border, PIECE};
use crate::extract::Extract;
use crate::held::{BLOCK, HeldOutput, State};
use crate::{PAUSE, Streams, becomes_ready, events_now, stream_name};

/// How long a launcher that has been told to end waits for a reader that takes nothing.
const PATIENCE: Duration = Duration::from_secs(5);
/// So much of a write is looked for among others' bytes.
const END_LEN: usize = 64;

#[derive(PartialEq)]
pub enum Release {
    Idle,
    UnderWay,
    /// It is tried again at the next commit.
    Failed(String),
    /// A file has refused what it seemed to take, so we cannot say what it has.
    Lost(String),
    NoReader,
    /// It is a terminal that will show nothing more. That kills no program.
    HungUp,
    GivenUp,
}

/// Why some output has not reached its reader. It does not count as released.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Undelivered {
    NoReader { has_read: bool },
    Stalled,
}

/// What one step tries to release.
struct Portion {
    from: u64,
    bytes: Extract,
    borders: Vec<Border>,
}

enum Step {
    Reached(u64),
    Fenced,
    Lost(std::io::Error),
    NoReader,
    HungUp,
}

impl Portion {
    fn pieces<'a>(&self, bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let ends = self.borders.iter().map(|it| (it.at - self.from) as usize);
        [0].into_iter().chain(ends.clone()).zip(ends).map(|(start, end)| &bytes[start..end])
    }
}

impl Undelivered {
    /// On Linux the program would not have got as far as its exit, but died in a write.
    pub fn status_instead_of(self, status: u8) -> u8 {
        let signal = if self == Undelivered::Stalled { libc::SIGTERM } else { libc::SIGPIPE };
        if status > 128 { status } else { 128 + signal as u8 }
    }
}

impl Streams {
    /// After a commit. A pipe that the guest no longer had open then ends, once it has had all of its bytes.
    pub fn pass_closes_on(&self, launch: &Launch, is_open: impl Fn(i32) -> bool) {
        let is_pipe = |file: &OwnedFd| {
            let kind = fstat(file).map(|it| FileType::from_raw_mode(it.st_mode));
            matches!(kind, Ok(FileType::Fifo | FileType::Socket))
        };
        for output in self.outputs().iter().filter(|it| it.real.is_some() && !is_open(it.number)) {
            let slots = launch.given.slots().into_iter();
            let own = slots.filter(|(_, it)| it.leader == output.number && is_pipe(&it.file));
            let mut state = output.state.lock();
            state.to_close = own.map(|(number, slot)| (number, slot.file)).collect();
            state.close_if_delivered();
        }
    }
}

impl State {
    fn close_if_delivered(&mut self) {
        if self.released < self.committed || self.release != Release::Idle {
            return;
        }
        // If one fails, the reader has its end when we exit.
        for (number, file) in self.to_close.drain(..) {
            let _ = close_in_place(file.as_fd());
            let _ = match number {
                libc::STDOUT_FILENO => close_in_place(std::io::stdout().as_fd()),
                libc::STDERR_FILENO => close_in_place(std::io::stderr().as_fd()),
                _ => Ok(()),
            };
            tessellate_overseer::has_closed(number);
        }
    }
}

impl HeldOutput {
    pub(super) fn release_up_to(self: &Arc<Self>, state: &mut State, end: u64) {
        // A hang-up that stops the job loses nothing, but one that it outlasts must not fill the stores.
        let before = state.committed;
        if state.release == Release::HungUp
            && before - state.released > BLOCK
            && self.progress.lock().note(before, before, before).is_ok()
        {
            state.released = before;
            self.forget_released(state);
        }
        state.committed = before.max(end);
        if state.released < state.committed
            && matches!(state.release, Release::Idle | Release::Failed(_))
        {
            state.release = Release::UnderWay;
            let this = self.clone();
            start_thread("origin-release", move || this.release());
        }
    }

    pub fn await_release(&self, is_in_hurry: impl Fn() -> bool) -> Result<()> {
        let mut state = self.state.lock();
        let mut last_progress = (state.released, Instant::now());
        while state.release == Release::UnderWay {
            self.has_released.wait_for(&mut state, PAUSE);
            let is_in_hurry = MutexGuard::unlocked(&mut state, &is_in_hurry);
            if !is_in_hurry || state.released != last_progress.0 {
                last_progress = (state.released, Instant::now());
            } else if last_progress.1.elapsed() > PATIENCE && state.release == Release::UnderWay {
                state.release = Release::GivenUp;
                // So that we do not leave between the two notes of a write.
                self.has_released.wait_for(&mut state, PATIENCE);
            }
        }
        match &state.release {
            _ if state.released == state.committed => Ok(()),
            Release::HungUp => Ok(()),
            Release::Failed(why) | Release::Lost(why) => {
                bail!("{}: {why}", stream_name(self.number))
            }
            Release::NoReader if state.knows_of_loss => Ok(()),
            Release::NoReader => bail!(Undelivered::NoReader { has_read: state.released > 0 }),
            Release::GivenUp => bail!(Undelivered::Stalled),
            Release::Idle | Release::UnderWay => bail!("another launcher has taken over"),
        }
    }

    fn release(&self) {
        let mut state = self.state.lock();
        if let Some(notice) = state.notice.take() {
            MutexGuard::unlocked(&mut state, || tell(&notice));
        }
        let mut is_mid_write = false;
        while state.release == Release::UnderWay {
            let (from, limit, fence) = (state.released, state.committed, state.fence.clone());
            if from == limit {
                state.release = Release::Idle;
                break;
            }
            let portion = self.next_portion(&mut state, is_mid_write);
            let write = || self.release_some(&portion?, limit, &fence, &mut is_mid_write);
            match MutexGuard::unlocked(&mut state, write) {
                Ok(Step::Reached(position)) if position == from => {}
                Ok(Step::Reached(position)) => {
                    (state.released, state.last_write_len) = (position, (position - from) as usize);
                }
                // Perhaps by our own next epoch, which commits again.
                Ok(Step::Fenced) if Arc::ptr_eq(&fence, &state.fence) => {
                    state.release = Release::Idle;
                }
                Ok(Step::Fenced) => {}
                Ok(Step::Lost(error)) => {
                    state.release = Release::Lost(format!("cannot write: {error}"))
                }
                Ok(Step::HungUp) => state.release = Release::HungUp,
                Ok(Step::NoReader) => {
                    state.release = Release::NoReader;
                    let _ = self.take_back(&mut state);
                }
                Err(error) => state.release = Release::Failed(format!("{error:#}")),
            }
            if from / BLOCK != state.released / BLOCK {
                self.forget_released(&mut state);
                self.has_released.notify_all();
            }
        }
        if is_mid_write && self.has_floor() {
            Floor::give_up(|it| it == Speaker::Release);
            MutexGuard::unlocked(&mut state, tell_deferred);
        }
        self.forget_released(&mut state);
        state.close_if_delivered();
        self.has_released.notify_all();
    }

    pub(super) fn is_to_file(&self) -> bool {
        self.kind.is_file()
    }

    /// Whether it shares a stream with standard error.
    fn has_floor(&self) -> bool {
        !self.is_to_file() && self.real.as_ref().is_some_and(|it| is_shared(it, inode_of(it)))
    }

    /// A file or a terminal gets each write in one call, as it would have. A pipe or a socket gets what
    /// it can take without a wait. Output that fits into an empty pipe must go as one, or a reader such as
    /// `head` could leave between its parts.
    fn next_portion(&self, state: &mut State, is_mid_write: bool) -> Result<Portion> {
        let (from, limit) = (state.released, state.committed);
        let room = match (self.kind, &self.real) {
            (FileType::Fifo, Some(real)) => {
                (fcntl_getpipe_size(real)? as u64).saturating_sub(self.unread()).max(PIECE)
            }
            (FileType::Socket, _) => PIECE,
            _ => {
                let at = state.borders.firm_after(&state.spool, from, limit)?;
                let borders = vec![Border { at, is_firm: true }];
                return Ok(Portion { from, bytes: state.spool.extract(from, at - from)?, borders });
            }
        };
        let mut borders = state.borders.after(&state.spool, from, limit)?;
        // Others may be waiting for the end of that write.
        if let Some(end) = borders.iter().position(|it| it.is_firm).filter(|_| is_mid_write) {
            borders.truncate(end + 1);
        }
        match borders.partition_point(|it| it.at - from <= room) {
            0 => borders = vec![Border { at: from + room, is_firm: false }],
            count => borders.truncate(count),
        }
        let bytes = state.spool.read(from, borders[borders.len() - 1].at - from)?;
        Ok(Portion { from, bytes: Extract::InMemory(bytes), borders })
    }

    /// How much is waiting in the reader's pipe, if that is a pipe.
    fn unread(&self) -> u64 {
        let pipe = self.real.as_ref().filter(|real| fcntl_getpipe_size(real).is_ok());
        pipe.and_then(|pipe| ioctl_fionread(pipe).ok()).unwrap_or(0)
    }

    /// The first byte that the reader may not have. What is still in its pipe would go with it.
    pub(super) fn needed_from(&self, state: &State) -> u64 {
        state.released.saturating_sub(self.unread()).max(state.spool.first())
    }

    /// For the exit, when no write may follow that would see to it.
    pub fn mend_log(&self) -> Result<()> {
        self.real.as_ref().map_or(Ok(()), |real| self.progress.lock().mend_log(real))
    }

    /// For a launcher that stops, and so may never try another write.
    pub fn check_reader(&self) {
        let mut state = self.state.lock();
        let has_gone = |real| events_now(real, PollFlags::OUT).contains(PollFlags::ERR);
        if state.release == Release::Idle && self.real.as_ref().is_some_and(has_gone) {
            state.release = Release::NoReader;
            let _ = self.take_back(&mut state);
        }
    }

    /// What a reader has left in its pipe was not delivered. If others' bytes hide how much that
    /// is, the next launcher is left a range, and asks.
    fn take_back(&self, state: &mut State) -> Result<()> {
        let from = self.needed_from(state);
        let Some(real) = self.real.as_ref().filter(|_| from < state.released) else {
            return Ok(());
        };
        let ours = state.spool.read(from, state.released - from)?;
        let last_write = &ours[ours.len().saturating_sub(state.last_write_len)..];
        let most = match peek(real) {
            Ok((mut pipe, mut left)) if left == ours => {
                // Or the next reader of a named pipe would get them twice.
                pipe.read_exact(&mut left)?;
                from
            }
            Ok((_, left)) if !may_have_end_of(&left, last_write) => return Ok(()),
            _ => state.released,
        };
        self.progress.lock().note(from, most, most)?;
        state.released = from;
        Ok(())
    }

    /// The write does not wait for a pipe or a socket, so that we are seldom between the two notes.
    fn release_some(
        &self,
        portion: &Portion,
        limit: u64,
        fence: &Fence,
        is_mid_write: &mut bool,
    ) -> Result<Step> {
        let real = self.real.as_ref().expect("without one, nothing is held");
        let is_ready = becomes_ready(real, PollFlags::OUT);
        let has_floor = self.has_floor();
        let floor = match has_floor.then(|| Floor::take(Speaker::Release)) {
            Some(None) => return Ok(Step::Reached(portion.from)),
            floor => floor.flatten(),
        };
        floor.iter().for_each(|_| defer_messages());
        let step = match is_ready {
            true => self.write(real, portion, limit, fence),
            false => Ok(Step::Reached(portion.from)),
        };
        if let Ok(Step::Reached(at)) = step {
            if at > portion.from {
                *is_mid_write = !portion.borders.contains(&Border { at, is_firm: true });
            }
            floor.into_iter().filter(|_| *is_mid_write).for_each(Floor::keep);
        }
        if has_floor && !*is_mid_write {
            tell_deferred();
        }
        step
    }

    fn write(&self, real: &OwnedFd, portion: &Portion, limit: u64, fence: &Fence) -> Result<Step> {
        let (&Portion { from, ref bytes, .. }, mut progress) = (portion, self.progress.lock());
        let last = bytes.read(bytes.len() - 1)?;
        progress.mend_log(real)?;
        progress.will_write(real, bytes, from)?;
        progress.note(from, from, limit)?;
        progress.note(from, from + bytes.len(), limit)?;
        let write = || match (&self.ladle, bytes) {
            (Some(ladle), Extract::InMemory(bytes)) => ladle.pour(portion.pieces(bytes), real),
            _ => bytes.write(0, real),
        };
        let write = || make_way(real, inode_of(real), &last, write);
        let step = match fence.check().map(|()| write()) {
            Err(_) => Ok(Step::Fenced),
            Ok(Err(Errno::PIPE | Errno::CONNRESET)) => Ok(Step::NoReader),
            Ok(Err(Errno::IO)) if self.kind.is_char_device() => Ok(Step::HungUp),
            Ok(Err(Errno::AGAIN | Errno::INTR)) => Ok(Step::Reached(from)),
            Ok(count) => count.map(|count| Step::Reached(from + count as u64)),
        };
        let done = if let Ok(Step::Reached(position)) = step { position } else { from };
        // Only a note proves that the bytes in a log are ours, so that does not wait for the syncs.
        progress.has_written(done);
        if done == limit
            && let Err(error) = disk::sync(real)
        {
            let _ = progress.note(from, done, limit);
            return Ok(Step::Lost(error));
        }
        if let Some(transcript) = progress.transcript.as_mut().filter(|_| done > from) {
            transcript.has_written(done == limit);
        }
        // The bytes have gone whatever becomes of this. If it fails, the first note says "perhaps".
        let _ = progress.note(done, done, limit);
        step.context("cannot write")
    }
}

/// Returns an end for reading, and what waits there. That stays, since it may be others'.
fn peek(real: &OwnedFd) -> Result<(File, Vec<u8>)> {
    let pipe = reopen(real, OFlags::RDONLY | OFlags::NONBLOCK)?;
    let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    fcntl_setpipe_size(&writer, fcntl_getpipe_size(&pipe)?)?;
    let mut bytes = vec![0; ioctl_fionread(&pipe)? as usize];
    tee(&pipe, &writer, bytes.len(), SpliceFlags::NONBLOCK)?;
    File::from(reader).read_exact(&mut bytes)?;
    Ok((pipe.into(), bytes))
}

/// If not, the reader took all of that write, and so all that came before it.
fn may_have_end_of(left: &[u8], write: &[u8]) -> bool {
    let end = &write[write.len().saturating_sub(END_LEN)..];
    (0..end.len()).any(|at| left.starts_with(&end[at..]))
        || !end.is_empty() && left.windows(end.len()).any(|it| it == end)
}

impl fmt::Display for Undelivered {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Undelivered::NoReader { .. } => "the reader of the program's output has gone",
            Undelivered::Stalled => "the reader of the program's output takes no more of it",
        })
    }
}

impl std::error::Error for Undelivered {}
