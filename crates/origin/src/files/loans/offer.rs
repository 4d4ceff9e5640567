//! Which files are lent, and when.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::MutexGuard;
use rustix::fs::{OFlags, Stat, fcntl_getfl, fstat, fstatvfs, tell};
use rustix::process::{Resource, getrlimit};
use tessellate_hostfs::{Kind, is_settled, start_thread};
use tessellate_linux::calls::{CHUNK, Fd, FileCall, FileReply, Position};
use tessellate_protocol::loan::{Descriptor, Loan, Place, Pledge, Scope, Terms};
use tessellate_types::{NodeId, Tid};

use super::habit::Use;
use super::{Lent, Loans, News};
use crate::files::request::Request;
use crate::files::stamp::{has_telling_times, show_next_store};
use crate::files::{Description, Files};
use crate::{Asker, OriginState};

/// Bounds a node's buffers, at two chunks each.
const MOST_LOANS_PER_NODE: usize = 32;
/// Closer to the end of a file, a loan would be over before it paid.
const LEAST_TO_READ: u64 = 16 << 10;
/// A loan's bytes go through the network. For larger calls that costs a near node more than it saves.
const LARGEST_NEAR_CALL: u64 = 16 << 10;
/// On a fuller disk every write waits for its result, so that `ENOSPC` reaches the program.
const LEAST_ROOM: u64 = 1 << 30;
/// How long another process's change to bytes that were read ahead can go unnoticed, if the job
/// makes no call that could tell it of the change.
const WATCH_PERIOD: Duration = Duration::from_millis(20);
const NULL_DEVICE: u32 = 3;

/// Differs after a change to the file.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp(i64, i64, u64);

impl Stamp {
    fn of(status: &Stat) -> Stamp {
        Stamp(status.st_size, status.st_ctime, status.st_ctime_nsec)
    }
}

/// Whether another process has changed what was read ahead.
fn is_stale(loan: &Loan<Lent>) -> bool {
    let Lent { file, stamp, .. } = &loan.file;
    !loan.pledge.writes && fstat(file).map(|it| Stamp::of(&it)) != Ok(*stamp)
}

/// Whether the job might hear of a change that these bytes, which were read ahead, do not show.
pub fn is_outdated_by(news: News, loan: &Loan<Lent>) -> bool {
    match news {
        _ if loan.pledge.writes => false,
        News::Told => true,
        News::Found { read } => {
            let Descriptor { process, number } = loan.pledge.descriptor;
            let is_newer = read == Some((process, Fd(number)));
            is_stale(loan) || !is_newer && !has_telling_times(&loan.file.file)
        }
    }
}

/// A descriptor, and what a call found and left, if a loan could have served it.
fn use_of(call: &FileCall, reply: &FileReply) -> Option<(Fd, Option<(Use, Use)>)> {
    let is_whole = |len: u64| match reply {
        FileReply::Data { bytes, .. } => bytes.len() as u64 == len,
        FileReply::Located(it) => it.range.end - it.range.start == len && len <= CHUNK,
        _ => false,
    };
    Some(match (call, reply) {
        (&FileCall::Read { fd, at, len }, _) => match at {
            _ if len == 0 || !is_whole(len) => (fd, None),
            Position::At(start) => (fd, Some((Use::ReadTo(start), Use::ReadTo(start + len)))),
            _ => (fd, Some((Use::Read, Use::Read))),
        },
        (&FileCall::Seek { fd, offset, whence }, _) => {
            (fd, ((offset, whence) == (0, libc::SEEK_CUR)).then_some((Use::Read, Use::Read)))
        }
        (&FileCall::Write { fd, at, total, .. }, &FileReply::Written { count, .. }) => {
            let is_plain = at == Position::Current && count == total && count > 0;
            (fd, is_plain.then_some((Use::Write, Use::Write)))
        }
        _ => return None,
    })
}

impl Request<'_> {
    /// Called after a call has succeeded, and has lifted its exclusions.
    pub fn consider_loan(&self, asker: Asker, call: &FileCall, reply: &FileReply) {
        let (node, is_cheaper_unlent) = match (asker, call) {
            (
                Asker::Near(node),
                &FileCall::Read { len, .. } | &FileCall::Write { total: len, .. },
            ) => (node, len > LARGEST_NEAR_CALL),
            (Asker::Near(node) | Asker::Far(node), _) => (node, false),
        };
        // A loan brings one chunk for each round trip too, and through the network.
        let is_cheaper_unlent = is_cheaper_unlent
            || matches!(reply, FileReply::Located(it) if it.range.end - it.range.start > CHUNK / 4);
        // Such a file is lent only in place, which takes no trip at all.
        let is_large_read = matches!(call, FileCall::Read { .. })
            && (is_cheaper_unlent || matches!(reply, FileReply::Located(_)));
        if self.files.loans.post.get().is_some()
            && self.caller.process == self.job.pid
            && let Some((fd, change)) = use_of(call, reply)
            && let Ok(file) = self.with_table(|table| table.get(fd))
            && self.files.unlogged_offset(&file).is_none()
        {
            // However it was made. Otherwise a visit's request for the file would be declined for ever.
            file.habit.lock().has_written |= matches!(change, Some((_, Use::Write)));
            let Some((before, after)) = change.filter(|_| is_large_read || !is_cheaper_unlent)
            else {
                return file.habit.lock().interrupt();
            };
            let lending =
                Lending { job: self.job, files: self.files, process: self.caller.process };
            let has_earned = file.habit.lock().note(node, before, after);
            if after == Use::Write {
                lending.offer_to_write(node, fd, has_earned);
            } else if has_earned
                && !(is_large_read && self.offer_in_place(fd, &file, after).is_some())
                && !is_cheaper_unlent
            {
                lending.offer(node, fd, file, after, None);
            }
        }
    }

    /// A read that is under way has the offset to itself, so then this waits for its end.
    fn offer_in_place(&self, fd: Fd, file: &Arc<Description>, purpose: Use) -> Option<()> {
        if purpose == Use::Read
            && let Some(claim) = self.files.reads.lock().get_mut(&self.caller.thread)
        {
            claim.has_earned_loan = Some(fd);
            return Some(());
        }
        // The node must be able to tell whether the bytes that it has found are news.
        has_telling_times(file).then_some(())?;
        let at = if let Use::ReadTo(end) = purpose { Position::At(end) } else { Position::Current };
        let place = self.files.place_of(file, self.node, at, LEAST_TO_READ)?;
        let lending = Lending { job: self.job, files: self.files, process: self.caller.process };
        lending.offer(self.node, fd, file.clone(), purpose, Some(place))
    }

    pub fn offer_earned_loan(&self, fd: Fd, file: &Arc<Description>) {
        self.offer_in_place(fd, file, Use::Read);
    }
}

/// Offers the files of one process.
pub struct Lending<'a> {
    pub job: &'a OriginState,
    pub files: &'a Files,
    pub process: Tid,
}

impl Lending<'_> {
    fn offer_to_write(&self, node: NodeId, fd: Fd, has_earned: bool) {
        let mut state = self.files.loans.state.lock();
        state.recent_writes.note(node, fd);
        let together = has_earned.then(|| state.recent_writes.take(node));
        drop(state);
        for fd in together.into_iter().flatten() {
            if let Some(file) = self.written_file(fd) {
                self.offer(node, fd, file, Use::Write, None);
            }
        }
    }

    /// Waits for the last writer to return its loans. `None` if nothing is lent.
    pub fn offer_on_request(&self, node: NodeId, fd: Fd) -> Option<()> {
        let file = self.written_file(fd).filter(|_| self.process == self.job.pid)?;
        // If it were kept meanwhile, a `close` might not be the last.
        let scope = Scope::Change(file.inode.key());
        drop(file);
        drop(self.files.loans.exclude(scope).ok()?);
        self.offer(node, fd, self.written_file(fd)?, Use::Write, None)
    }

    /// The number may lead to another file by now. One that has been written is ready for more.
    fn written_file(&self, fd: Fd) -> Option<Arc<Description>> {
        let file = self.file(fd)?;
        let has_written = file.habit.lock().has_written;
        (has_written && self.files.unlogged_offset(&file).is_none()).then_some(file)
    }

    fn file(&self, fd: Fd) -> Option<Arc<Description>> {
        self.files.table(self.process).ok()?.lock().get(fd).ok()
    }

    /// Whether any store to the file from now on would be noticed. Where times cannot tell, any news
    /// ends the loan.
    fn will_show_stores(&self, file: &Description, stamp: Stamp) -> bool {
        if !has_telling_times(file) {
            return true;
        }
        let will_show = file.habit.lock().vetted == Some(stamp) || show_next_store(self.job, file);
        file.habit.lock().vetted = will_show.then_some(stamp);
        will_show
    }

    /// The file is examined under the lender's lock, so no call can start on it meanwhile.
    fn offer(
        &self,
        node: NodeId,
        fd: Fd,
        file: Arc<Description>,
        purpose: Use,
        place: Option<Place>,
    ) -> Option<()> {
        let loans = &self.files.loans;
        let pledge = Pledge {
            descriptor: Descriptor { process: self.process, number: fd.0 },
            description: file.key(),
            inode: file.inode.key(),
            writes: purpose == Use::Write,
        };
        let is_inherited = file.habit.lock().is_inherited;
        if !pledge.writes && is_inherited && self.job.has_descendant() {
            return None;
        }
        if pledge.writes && self.job.largest_file(self.process).is_some() {
            return None;
        }
        // This may take a while, so it comes before the lock.
        let status = fstat(&file).ok()?;
        let vetted = Stamp::of(&status);
        if !pledge.writes {
            self.terms(fd, &file, &status, purpose)
                .filter(|_| self.will_show_stores(&file, vetted))?;
        }

        let mut state = loans.state.lock();
        let is_open = self.file(fd).is_some_and(|it| Arc::ptr_eq(&it, &file));
        if !is_open || !state.lender.may_lend(node, &pledge) {
            return None;
        }
        let status = fstat(&file).ok().filter(|it| pledge.writes || Stamp::of(it) == vetted)?;
        let terms = self.terms(fd, &file, &status, purpose)?;
        let terms = match place.zip(terms.offset()) {
            Some((place, offset)) => Terms::InPlace { offset, place: place.into() },
            None => terms,
        };

        let held = || state.lender.loans().iter().filter(|loan| loan.node == node);
        let has_room = held().count() < MOST_LOANS_PER_NODE;
        if has_room {
            let lent = Lent { file, terms: terms.clone(), stamp: Stamp::of(&status) };
            state.lender.lend(node, pledge, terms, lent);
        } else {
            let oldest = held().next()?.pledge.descriptor;
            state.lender.recall(|loan| loan.pledge.descriptor == oldest);
        }
        loans.flush(&mut state);
        if !std::mem::replace(&mut state.is_watched, true) {
            let loans = loans.clone();
            start_thread("origin-loans", move || loans.watch());
        }
        has_room.then_some(())
    }

    fn terms(&self, fd: Fd, file: &Description, status: &Stat, purpose: Use) -> Option<Terms> {
        let (mapped, flags) = (&self.files.mapped, fcntl_getfl(file).ok()?);
        let is_regular = matches!(file.kind, Kind::Regular(_));
        // What the kernel makes up as it is read, as in `/proc`, has no blocks.
        if file.made_up.is_some() || (is_regular && status.st_blocks == 0) {
            return None;
        }
        if purpose == Use::Write {
            let is_urgent = flags.intersects(OFlags::SYNC) || fd.0 == libc::STDERR_FILENO;
            // A write on loan could overtake a store to a mapping, or be overtaken by one.
            let may_lag = !is_urgent
                && !mapped.includes(file.inode)
                && !mapped.may_hold_stores()
                && self.files.has_room(file);
            return may_lag.then_some(Terms::Writing);
        }
        let offset = tell(file).ok()?;
        let next = if let Use::ReadTo(end) = purpose { end } else { offset };
        let is_worthwhile =
            next.saturating_add(LEAST_TO_READ) <= status.st_size as u64 && is_settled(status);
        let is_private = mapped.shared(file.kind).is_none();
        (is_regular && is_worthwhile && is_private && !flags.contains(OFlags::WRONLY))
            .then_some(Terms::Reading { offset, next })
    }
}

impl Files {
    /// Whether nothing short of a surprise can make the next few writes fail, or wait for long.
    pub fn has_room(&self, file: &Description) -> bool {
        match file.kind {
            Kind::Regular(_) => {
                let free = fstatvfs(file).map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize));
                getrlimit(Resource::Fsize).current.is_none() && free.unwrap_or(0) >= LEAST_ROOM
            }
            Kind::Device => file.is_memory_device(NULL_DEVICE),
            Kind::Stream => {
                self.rollback.as_ref().is_some_and(|it| it.host.streams.holds(file.inode))
            }
            Kind::Directory => false,
        }
    }
}

impl Loans {
    pub fn has_read_ahead(&self) -> bool {
        self.state.lock().lender.loans().iter().any(|loan| !loan.pledge.writes)
    }

    /// The job is about to hear from outside, perhaps that a file is ready. Waits until nothing is
    /// left that was read ahead from a file before it changed, or the epoch ends.
    pub fn recall_stale(self: &Arc<Loans>, news: News) {
        let state = self.state.lock();
        let stale = state.lender.loans().iter().filter(|loan| is_outdated_by(news, loan));
        let stale: Vec<u128> = stale.map(|loan| loan.pledge.inode).collect();
        drop(state);
        stale.into_iter().for_each(|inode| drop(self.exclude(Scope::File(inode))));
    }

    /// Recalls what was read ahead from files that other processes have changed since.
    fn watch(&self) {
        let mut state = self.state.lock();
        while !state.lender.loans().is_empty() {
            state.lender.recall(is_stale);
            self.flush(&mut state);
            MutexGuard::unlocked(&mut state, || thread::sleep(WATCH_PERIOD));
        }
        state.is_watched = false;
    }
}
