//! Output that is held until a checkpoint or the exit commits it.
//!
//! Positions count bytes since the job began: `released <= committed <= end`.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Condvar, Mutex};
use rustix::event::PollFlags;
use rustix::fs::{FileType, OFlags, fcntl_setfl, fstat};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PIPE_BUF, PipeFlags, pipe_with};
use serde::{Deserialize, Serialize};
use tessellate_types::Block;

use super::progress::Progress;
use super::{becomes_ready, discard, stream_name};
use crate::disk::{self, Scratch};
use crate::image::{Sink, Source};
use crate::start_thread;
use crate::terminal::{inode_of, make_way};
use crate::undo::Fence;

const BLOCK: u64 = 1 << 20;

/// The bytes that had not been released when it was saved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedOutput {
    pub start: u64,
    pub end: u64,
    pub blocks: Vec<Block>,
}

pub struct HeldOutput {
    real: Arc<OwnedFd>,
    number: i32,
    /// Each byte is at its own position.
    spool: Scratch,
    progress: Mutex<Progress>,
    state: Mutex<State>,
    release_ended: Condvar,
}

struct State {
    released: u64,
    committed: u64,
    end: u64,
    /// Our end of the guest's pipe.
    inlet: Option<Arc<OwnedFd>>,
    fence: Arc<Fence>,
    is_releasing: bool,
    reader_has_gone: bool,
    failure: Option<String>,
}

impl HeldOutput {
    pub fn new(real: Arc<OwnedFd>, number: i32, fence: &Arc<Fence>) -> Result<Arc<HeldOutput>> {
        let state = State {
            released: 0,
            committed: 0,
            end: 0,
            inlet: None,
            fence: fence.clone(),
            is_releasing: false,
            reader_has_gone: false,
            failure: None,
        };
        Ok(Arc::new(HeldOutput {
            real,
            number,
            spool: Scratch::new(fence.scratch_file()?),
            progress: Mutex::new(Progress::create(fence, number)?),
            state: Mutex::new(state),
            release_ended: Condvar::new(),
        }))
    }

    /// Goes on from the very byte at which earlier launchers stopped, or not at all.
    pub fn take_over(
        &self,
        saved: &SavedOutput,
        received: Option<u64>,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<()> {
        let (mut state, name) = (self.state.lock(), stream_name(self.number));
        let noted = Progress::read_last(&state.fence, self.number)?;
        let (least, most) = noted.map_or((saved.start, saved.end), |range| range.into_inner());
        let (least, most) = received.map_or((least.max(saved.start), most), |count| (count, count));
        ensure!(
            least == most,
            "the last launcher died while releasing {name}: its reader got between {least} and \
             {most} bytes in all; say how many with --output-received"
        );
        ensure!(
            (saved.start..=saved.end).contains(&least),
            "{name} cannot go on from byte {least}: the checkpoint holds bytes {} to {}",
            saved.start,
            saved.end
        );
        if let Some(source) = source {
            for (block, at) in saved.blocks.iter().zip((saved.start..).step_by(BLOCK as usize)) {
                self.spool.write_all_at(&source.read(block)?, at)?;
            }
        }
        (state.released, state.committed, state.end) = (least, least, saved.end);
        self.progress.lock().note(least, least, least)
    }

    /// Forgets what came after `end`, and returns the guest's end of a new pipe.
    pub fn attach(self: &Arc<Self>, fence: &Arc<Fence>, end: u64) -> Result<OwnedFd> {
        let (inlet, guests) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setfl(&inlet, OFlags::NONBLOCK)?;
        let mut state = self.state.lock();
        assert!((state.committed..=state.end).contains(&end), "a rollback is to the last commit");
        self.spool.set_len(end)?;
        (state.end, state.fence) = (end, fence.clone());
        if !state.reader_has_gone {
            let inlet = Arc::downgrade(state.inlet.insert(Arc::new(inlet)));
            let this = Arc::downgrade(self);
            start_thread("origin-hold", move || while collect(&this, &inlet).is_some() {});
        }
        Ok(guests)
    }

    pub fn released(&self) -> u64 {
        self.state.lock().released
    }

    /// Returns the length of all that the guest has written.
    pub fn cut(&self) -> Result<u64> {
        let mut state = self.state.lock();
        self.drain(&mut state);
        self.check(&state).map(|()| state.end)
    }

    fn check(&self, state: &State) -> Result<()> {
        let Some(why) = &state.failure else { return Ok(()) };
        bail!("{}: {why}", stream_name(self.number))
    }

    /// Moves what is in the guest's pipe to the spool, and returns how much that was.
    fn drain(&self, state: &mut State) -> u64 {
        let Some(inlet) = &state.inlet else { return 0 };
        let spool = || {
            let mut bytes = vec![0; ioctl_fionread(inlet)? as usize];
            let count = rustix::io::read(inlet, &mut bytes)?;
            self.spool.write_all_at(&bytes[..count], state.end).map(|()| count as u64)
        };
        let count = spool().unwrap_or_else(|error| {
            state.failure = Some(format!("cannot hold it: {error}"));
            0
        });
        state.end += count;
        count
    }

    pub fn save(&self, end: u64, sink: &mut dyn Sink) -> Result<SavedOutput> {
        let start = self.state.lock().released;
        let mut blocks = Vec::new();
        for at in (start..end).step_by(BLOCK as usize) {
            blocks.push(sink.append(&self.spooled(at, BLOCK.min(end - at))?)?);
        }
        Ok(SavedOutput { start, end, blocks })
    }

    fn spooled(&self, at: u64, len: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len as usize];
        self.spool.read_exact_at(&mut bytes, at)?;
        Ok(bytes)
    }

    /// Releases in the background, because the reader may be slow.
    pub fn commit(self: &Arc<Self>, end: u64) {
        let mut state = self.state.lock();
        // Not while releasing, when a save may be reading these.
        discard(&self.spool, state.released);
        state.committed = end;
        if !std::mem::replace(&mut state.is_releasing, true) {
            let this = self.clone();
            start_thread("origin-release", move || this.release());
        }
    }

    pub fn await_release(&self) -> Result<()> {
        let mut state = self.state.lock();
        self.release_ended.wait_while(&mut state, |state| state.is_releasing);
        self.check(&state)?;
        ensure!(state.released == state.committed, "another launcher has taken over");
        Ok(())
    }

    fn release(&self) {
        let mut state = self.state.lock();
        while state.released < state.committed && state.failure.is_none() {
            let (from, limit, fence) = (state.released, state.committed, state.fence.clone());
            drop(state);
            let outcome = self.release_some(from, limit, &fence);
            state = self.state.lock();
            match outcome {
                Ok(Step::Reached(position)) => state.released = position,
                // Perhaps by our own next epoch, which commits again.
                Ok(Step::Fenced) if Arc::ptr_eq(&fence, &state.fence) => break,
                Ok(Step::Fenced) => {}
                // The guest finds out at its next write, as it would have.
                Ok(Step::NoReader) => {
                    (state.released, state.reader_has_gone, state.inlet) = (limit, true, None);
                }
                Err(error) => state.failure = Some(format!("{error:#}")),
            }
        }
        state.is_releasing = false;
        self.release_ended.notify_all();
    }

    /// The write is small enough not to wait, so that we are seldom between the two notes.
    fn release_some(&self, from: u64, limit: u64, fence: &Fence) -> Result<Step> {
        let bytes = self.spooled(from, (limit - from).min(PIPE_BUF as u64))?;
        if !becomes_ready(&self.real, PollFlags::OUT) {
            return Ok(Step::Reached(from));
        }
        let mut progress = self.progress.lock();
        progress.note(from, from, limit)?;
        progress.note(from, from + bytes.len() as u64, limit)?;
        let write = || {
            make_way(&self.real, inode_of(&self.real), &bytes, || {
                rustix::io::write(&self.real, &bytes)
            })
        };
        let step = match fence.check().map(|()| write()) {
            Err(_) => Step::Fenced,
            Ok(Err(Errno::PIPE | Errno::CONNRESET)) => Step::NoReader,
            // As a terminal answers once it has hung up.
            Ok(Err(Errno::IO)) if is_character_device(&self.real) => Step::NoReader,
            Ok(Err(Errno::AGAIN | Errno::INTR)) => Step::Reached(from),
            Ok(count) => Step::Reached(from + count.context("cannot write")? as u64),
        };
        let done = if let Step::Reached(position) = step { position } else { from };
        if done == limit {
            disk::sync(&self.real).context("cannot write")?;
        }
        progress.note(done, done, limit).map(|()| step)
    }
}

#[derive(Clone, Copy)]
enum Step {
    Reached(u64),
    Fenced,
    NoReader,
}

/// `None` once the pipe has been replaced, or has no writers.
fn collect(output: &Weak<HeldOutput>, inlet: &Weak<OwnedFd>) -> Option<()> {
    let inlet = inlet.upgrade()?;
    if !becomes_ready(&inlet, PollFlags::IN) {
        return Some(());
    }
    let output = output.upgrade()?;
    let mut state = output.state.lock();
    state.inlet.as_ref().filter(|current| Arc::ptr_eq(current, &inlet))?;
    // A cut may have got there first, so look again while nothing else can drain it.
    let has_ended = output.drain(&mut state) == 0 && has_no_writer(&inlet);
    (!has_ended).then_some(())
}

fn has_no_writer(pipe: &OwnedFd) -> bool {
    let mut watched = [rustix::event::PollFd::new(pipe, PollFlags::IN)];
    let _ = rustix::event::poll(&mut watched, Some(&Default::default()));
    watched[0].revents() == PollFlags::HUP
}

fn is_character_device(file: &OwnedFd) -> bool {
    fstat(file).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_char_device())
}
