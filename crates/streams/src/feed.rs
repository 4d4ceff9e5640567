//! One spool between two pipes.
//!
//! The writer's pipe is always emptied in one read, and those bytes go into the guest's in one write.
//! So the guest finds no write cut in two that Linux keeps whole. The spool holds each such piece
//! after its length.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, ioctl_fionread, read, write};
use rustix::pipe::{PipeFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_hostfs::{Inode, start_thread};
use tessellate_rollback::{Fence, Sink, Source, Tracker};
use tessellate_types::{Block, PAGE_SIZE};

use crate::Spool;
use crate::history::History;

const BLOCK: u64 = 1 << 20;
const LEN_BYTES: u64 = size_of::<u32>() as u64;
/// No event says that a pipe has room for a whole piece.
const LEAST_PAUSE: Duration = Duration::from_micros(100);
const MOST_PAUSE: Duration = Duration::from_millis(50);

pub const RAN_AHEAD: &str = "the program has given up a command's output, which was taken early for a \
    checkpoint, so the command has outlived the SIGPIPE or other signal that it would have had: if it does no harm for \
    it to run to its end, go on with --rerun-children";

/// By how much a feed's writer is further than its own pipe would have let it get.
#[derive(Clone, Copy, PartialEq)]
pub enum Lead {
    /// Or else nothing keeps it from acting any more.
    None,
    Of(u64),
    /// The guest has closed its pipe meanwhile.
    Abandoned,
    /// The epoch has ended meanwhile.
    Void,
}

/// As of a feed's last pumping. This can outlast the feed and its spool.
pub struct Gauge {
    pub lead: Mutex<Lead>,
    /// How many bytes a writer could have written on Linux: those that were read, and a pipe's worth.
    pub reach: AtomicU64,
}

/// Positions are the spool's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedFeed {
    /// The number of the inode of the guest's pipe.
    pub pipe: u64,
    piece: ByteBuf,
    taken: u64,
    is_unseen: bool,
    given: u64,
    /// Zero if it was saved without.
    capacity: u64,
    /// Where the blocks begin. They go on to the end.
    start: u64,
    pub blocks: Vec<Block>,
}

pub struct Feed {
    pub pipe: Inode,
    tracker: Arc<Tracker>,
    /// `None` once it is over, which closes both pipes.
    state: Mutex<Option<State>>,
    is_over: AtomicBool,
    gauge: Arc<Gauge>,
    pub history: Mutex<History>,
    /// Its writer may have done anything while it was ahead.
    is_unseen: AtomicBool,
    /// A save may outlast the state.
    stock: Mutex<Stock>,
}

struct State {
    /// `None` once its writers have gone.
    source: Option<Arc<OwnedFd>>,
    writer: OwnedFd,
    /// Taken from the spool, but not yet in the guest's pipe.
    piece: Vec<u8>,
    /// How many bytes have gone into that pipe.
    given: u64,
    /// What the pipe would hold on Linux. Either end may change that.
    capacity: u64,
    source_size: usize,
    most_bytes: u64,
}

struct Stock {
    spool: Spool,
    taken: u64,
    /// How many of those that are left were added in this epoch.
    new_pieces: u64,
    is_being_saved: bool,
    /// As the last checkpoint has it.
    base: Option<SavedFeed>,
}

/// One that has no pipe to fill yet.
pub struct LoadedFeed {
    source: Option<OwnedFd>,
    most_bytes: u64,
    spool: Spool,
    saved: SavedFeed,
}

pub struct FeedCut {
    feed: Arc<Feed>,
    /// With only those blocks that it builds on.
    saved: SavedFeed,
}

/// A feed leaves its pipe half empty. One of this size still gets that many bytes.
pub fn size_to_hold(bytes: usize) -> usize {
    2 * bytes + 3 * PAGE_SIZE as usize
}

/// Whether a pipe takes so many bytes in one write, if it ever can. Its pages may be only half full.
pub fn fits(len: u64, held: u64, capacity: u64) -> bool {
    held == 0 || 2 * held + 3 * PAGE_SIZE + len <= capacity
}

impl SavedFeed {
    pub fn load(&self, fence: &Fence, source: &mut dyn Source) -> Result<LoadedFeed> {
        let spool = Spool::load(fence, self.start, &self.blocks, Some(source))?;
        Ok(LoadedFeed { source: None, most_bytes: 0, spool, saved: self.clone() })
    }
}

impl LoadedFeed {
    pub fn fresh(spool: File, source: OwnedFd, most_bytes: u64) -> LoadedFeed {
        let (spool, saved) = (Spool::new(spool, 0), SavedFeed::default());
        LoadedFeed { source: Some(source), most_bytes, spool, saved }
    }

    pub fn saved_pipe(&self) -> u64 {
        self.saved.pipe
    }

    /// For a user who lets commands run to their ends.
    pub fn excuse(&mut self) {
        self.saved.is_unseen = false;
    }

    pub fn start(self, pipe: Inode, writer: OwnedFd, tracker: &Arc<Tracker>) -> Arc<Feed> {
        let LoadedFeed { source, most_bytes, spool, saved } = self;
        let SavedFeed { piece, taken, is_unseen, given, capacity, .. } = saved;
        // The guest's pipe has four times the size of the first: Linux rounds `size_to_hold` up.
        let first_size = fcntl_getpipe_size(&writer).unwrap_or(0) / 4;
        let (capacity, source_size) =
            (if capacity == 0 { first_size as u64 } else { capacity }, first_size);
        let state = State {
            source: source.map(Arc::new),
            writer,
            piece: piece.into_vec(),
            given,
            capacity,
            source_size,
            most_bytes,
        };
        let stock = Stock { spool, taken, new_pieces: 0, is_being_saved: false, base: None };
        let (tracker, is_over) = (tracker.clone(), false.into());
        let feed = Arc::new(Feed {
            pipe,
            tracker,
            state: Some(state).into(),
            is_over,
            gauge: Arc::new(Gauge { lead: Lead::None.into(), reach: 0.into() }),
            history: Mutex::default(),
            is_unseen: is_unseen.into(),
            stock: stock.into(),
        });
        let own = feed.clone();
        start_thread("origin-feed", move || own.run());
        feed
    }
}

impl Feed {
    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    pub fn close(&self) {
        self.is_over.store(true, Relaxed);
        *self.state.lock() = None;
        if let lead @ Lead::Of(_) = &mut *self.gauge.lead.lock() {
            *lead = Lead::Void;
        }
    }

    pub fn lead(&self) -> Lead {
        self.pump();
        match *self.gauge.lead.lock() {
            Lead::Of(_) if self.is_unseen.load(Relaxed) => Lead::None,
            lead => lead,
        }
    }

    pub fn gauge(&self) -> Arc<Gauge> {
        self.gauge.clone()
    }

    /// As `F_GETPIPE_SZ`, or with a size `F_SETPIPE_SZ`. `None` if it is over.
    pub fn capacity(&self, wanted: Option<usize>) -> Result<Option<u64>, Errno> {
        let mut guard = self.state.lock();
        let Some(state) = guard.as_mut() else { return Ok(None) };
        if let Some(wanted) = wanted {
            // Linux rounds it, and may refuse it.
            let size = fcntl_setpipe_size(pipe_with(PipeFlags::CLOEXEC)?.0, wanted)?;
            let held = state.bytes_held(&self.stock.lock(), ioctl_fionread(&state.writer)?);
            if held.min(state.capacity) > size as u64 {
                return Err(Errno::BUSY);
            }
            if size_to_hold(size) > fcntl_getpipe_size(&state.writer)? {
                // If it stays smaller, the guest only needs more reads.
                let _ = fcntl_setpipe_size(&state.writer, size_to_hold(size));
            }
            state.capacity = size as u64;
        }
        Ok(Some(state.capacity))
    }

    /// From now on the job halts if the guest abandons it.
    pub fn lose_sight(&self) {
        self.is_unseen.store(true, Relaxed);
        self.check();
    }

    fn check(&self) {
        if *self.gauge.lead.lock() == Lead::Abandoned && self.is_unseen.load(Relaxed) {
            self.tracker.halt(RAN_AHEAD.into());
        }
    }

    fn run(&self) {
        let mut pause = LEAST_PAUSE;
        while !self.is_over() {
            let has_moved = self.pump();
            pause = if has_moved { LEAST_PAUSE } else { MOST_PAUSE.min(2 * pause) };
            let source = self.state.lock().as_ref().and_then(|state| {
                state.source.clone().filter(|_| self.stock.lock().has_room(state.most_bytes))
            });
            let mut watched =
                Vec::from_iter(source.iter().map(|it| PollFd::new(it, PollFlags::IN)));
            let _ = poll(&mut watched, pause.try_into().ok().as_ref());
        }
    }

    /// Returns whether the guest's pipe has got more.
    pub fn pump(&self) -> bool {
        let mut guard = self.state.lock();
        let Some(state) = guard.as_mut().filter(|_| !self.is_over()) else { return false };
        let stock = &mut self.stock.lock();
        let has_room = stock.has_room(state.most_bytes);
        let drawn = if has_room { state.draw(stock) } else { Ok(()) };
        let has_moved = drawn.and_then(|()| state.fill(stock)).unwrap_or_else(|error| {
            self.tracker.halt(format!("cannot pass on a child's output: {error:#}"));
            self.is_over.store(true, Relaxed);
            false
        });
        let is_done = state.source.is_none() && state.piece.is_empty() && stock.left() == 0;
        let (has_no_reader, unread) =
            (state.has_no_reader(), ioctl_fionread(&state.writer).unwrap_or(0));
        let (held, read) = (state.bytes_held(stock, unread), state.given.saturating_sub(unread));
        let ahead = held.saturating_sub(state.capacity);
        self.history.lock().note(read + held);
        let mut lead = self.gauge.lead.lock();
        *lead = match ahead {
            0 => Lead::None,
            _ if has_no_reader => Lead::Abandoned,
            _ => Lead::Of(ahead),
        };
        self.gauge.reach.store(read + state.capacity, Relaxed);
        drop(lead);
        self.check();
        if is_done && ahead == 0 || has_no_reader {
            self.is_over.store(true, Relaxed);
            *guard = None;
        }
        has_moved
    }

    /// `None` if it is over. Its writers should have gone.
    pub fn cut(self: Arc<Feed>) -> Result<Option<FeedCut>> {
        if let Some(state) = &mut *self.state.lock() {
            // The last piece, and then the end.
            (0..2).try_for_each(|_| state.draw(&mut self.stock.lock()))?;
            ensure!(state.source.is_none(), "another process is writing to one of the job's pipes");
        }
        self.pump();
        let Some((piece, given, capacity)) =
            self.state.lock().as_ref().map(|it| (it.piece.clone(), it.given, it.capacity))
        else {
            return Ok(None);
        };
        let mut stock = self.stock.lock();
        ensure!(!stock.is_being_saved, "the last checkpoint is still being saved");
        stock.is_being_saved = true;
        let (start, blocks) = stock.base.as_ref().map_or((stock.taken, Vec::new()), |base| {
            let used_up = (stock.taken - base.start) / BLOCK;
            (base.start + used_up * BLOCK, base.blocks[used_up as usize..].to_vec())
        });
        let saved = SavedFeed {
            pipe: self.pipe.number,
            piece: piece.into(),
            taken: stock.taken,
            is_unseen: self.is_unseen.load(Relaxed),
            given,
            capacity,
            start,
            blocks,
        };
        drop(stock);
        Ok(Some(FeedCut { feed: self, saved }))
    }

    pub fn build_on(&self, saved: Option<&SavedFeed>) {
        self.stock.lock().base = saved.cloned();
    }
}

impl State {
    fn draw(&mut self, stock: &mut Stock) -> Result<()> {
        let Some(source) = &self.source else { return Ok(()) };
        let size = fcntl_getpipe_size(source)?;
        if std::mem::replace(&mut self.source_size, size) != size {
            self.capacity = size as u64;
        }
        let mut piece = Vec::with_capacity(size);
        match read(source, spare_capacity(&mut piece)) {
            Err(Errno::AGAIN | Errno::INTR) => {}
            Ok(0) => self.source = None,
            count => {
                stock.spool.add(&(count? as u32).to_le_bytes());
                stock.spool.add(&piece);
                stock.new_pieces += 1;
            }
        }
        Ok(())
    }

    /// Returns whether it wrote anything.
    fn fill(&mut self, stock: &mut Stock) -> Result<bool> {
        let (capacity, mut has_written) = (fcntl_getpipe_size(&self.writer)? as u64, false);
        loop {
            if self.piece.is_empty() {
                self.piece = stock.take()?;
            }
            let held = ioctl_fionread(&self.writer)?;
            if self.piece.is_empty() || !fits(self.piece.len() as u64, held, capacity) {
                return Ok(has_written);
            }
            match write(&self.writer, &self.piece) {
                Err(Errno::AGAIN | Errno::PIPE) => return Ok(has_written),
                count => self.given += self.piece.drain(..count?).len() as u64,
            }
            has_written = true;
        }
    }

    /// With those that are `unread` in the guest's pipe.
    fn bytes_held(&self, stock: &Stock, unread: u64) -> u64 {
        let pipes = self.source.as_deref().into_iter();
        let spooled = stock.left() - stock.new_pieces * LEN_BYTES + self.piece.len() as u64;
        spooled + unread + pipes.flat_map(ioctl_fionread).sum::<u64>()
    }

    fn has_no_reader(&self) -> bool {
        let mut watched = [PollFd::new(&self.writer, PollFlags::empty())];
        poll(&mut watched, Some(&Default::default())) == Ok(1)
    }
}

impl Stock {
    fn left(&self) -> u64 {
        self.spool.end() - self.taken
    }

    /// An empty one always has.
    fn has_room(&mut self, most_bytes: u64) -> bool {
        self.left() == 0 || self.left() < most_bytes && self.spool.make_room().is_ok()
    }

    /// Empty if there is no piece.
    fn take(&mut self) -> Result<Vec<u8>> {
        if self.left() == 0 {
            return Ok(Vec::new());
        }
        let len =
            u32::from_le_bytes(self.spool.read(self.taken, LEN_BYTES)?[..].try_into()?).into();
        ensure!(LEN_BYTES + len <= self.left(), "its spool is damaged");
        let piece = self.spool.read(self.taken + LEN_BYTES, len)?;
        self.taken += LEN_BYTES + len;
        self.new_pieces = self.new_pieces.saturating_sub(1);
        if !self.is_being_saved && (self.left() == 0 || self.taken - self.spool.start() >= BLOCK) {
            self.spool.forget_before(self.taken);
        }
        Ok(piece)
    }
}

impl FeedCut {
    pub fn save(mut self, sink: &mut dyn Sink) -> Result<SavedFeed> {
        let mut saved = std::mem::take(&mut self.saved);
        let end = self.feed.stock.lock().spool.end();
        for at in (saved.start + saved.blocks.len() as u64 * BLOCK..end).step_by(BLOCK as usize) {
            let bytes = self.feed.stock.lock().spool.read(at, BLOCK.min(end - at))?;
            saved.blocks.push(sink.append(&bytes)?);
        }
        Ok(saved)
    }
}

impl Drop for FeedCut {
    fn drop(&mut self) {
        self.feed.stock.lock().is_being_saved = false;
    }
}
