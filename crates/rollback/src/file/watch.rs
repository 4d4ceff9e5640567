//! Notices what other processes write to a file, by looking at it around each change of the job's.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use rangemap::RangeSet;
use rustix::fs::{AtFlags, Statx};
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{Time, examine_at, time};

use super::ends::Ends;
use super::{EVERYTHING, State};
use crate::log::Deed;
use crate::log::added::Added;
use crate::log::front::Front;
use crate::log::imprint::{Imprint, LARGEST_SUMMED, sum};
use crate::saved::Mark;

#[derive(Default)]
pub struct Watch {
    pub imprint: Imprint,
    /// Whether the log has that, and so must hear of the next write.
    pub is_imprint_logged: bool,
    /// Its time of change, which unlike that of modification cannot be set back.
    changed: Time,
    is_remote: Option<bool>,
    /// Whether the job has locked it or mapped it directly, as programs do that share a file.
    pub takes_turns: bool,
    /// The generation of its last call about a lock.
    pub locked_in: Option<Mark>,
    /// How many turns the job had begun when it last changed the file.
    pub turns_begun: u64,
    pub is_mapped: bool,
    /// How many calls of the job's are setting its times.
    pub retimers: u32,
    /// Whether the job has written over any of its bytes.
    pub is_overwritten: bool,
    pub front: Front,
    pub ends: Ends,
    pub added: Option<Added>,
    /// The generation whose front the notes may have.
    pub front_noted_in: Option<Mark>,
    /// A write of the job's may have landed elsewhere than we thought.
    pub has_lost_track: bool,
    /// Its length when the generation began.
    pub len_at_cut: u64,
    /// What the last rollback took off its end, and the job has yet to write again.
    pub undone: Range<u64>,
    /// When its server was last asked for its length meanwhile.
    pub asked_at: Option<std::time::Instant>,
    /// Whether others have added to it since the job first wrote it.
    pub has_others_lines: bool,
    /// Whether others have done more than to add to it.
    is_contended: bool,
    /// Others have written to it, and the log has yet to hear of that.
    pub has_news: bool,
    /// The same, if they may have, and then put its time back.
    pub has_doubt: bool,
    /// The generation in which they last did, while it may still have those bytes.
    pub others_wrote_in: Option<Mark>,
    /// The bytes that the job has written over since then.
    pub written_over: RangeSet<u64>,
}

impl State {
    /// To ask a server would make it take each write at once, so only a shared file is worth that.
    fn is_dated(&mut self, file: BorrowedFd) -> bool {
        self.watch.takes_turns || !*self.watch.is_remote.get_or_insert_with(|| may_be_remote(file))
    }

    fn examine(&mut self, file: BorrowedFd) -> io::Result<Statx> {
        let lazily = if self.is_dated(file) { AtFlags::empty() } else { AtFlags::STATX_DONT_SYNC };
        Ok(examine_at(file, "", AtFlags::EMPTY_PATH | lazily)?)
    }

    /// Of those bytes of a file of that length, if its imprint is a sum.
    pub fn share_of_sum(
        &mut self,
        file: BorrowedFd,
        part: &Range<u64>,
        len: u64,
    ) -> io::Result<u64> {
        match self.watch.imprint {
            Imprint::Summed(..) => self.read(file, |it| sum(it, part.start..part.end.min(len))),
            Imprint::Unknown | Imprint::Dated(..) | Imprint::Measured(_) => Ok(0),
        }
    }

    pub fn sum_of_part(&mut self, file: BorrowedFd, part: &Range<u64>) -> io::Result<u64> {
        self.read_cheaply(file, |it| sum(it, part.clone()))
    }

    /// By the guest's description if that can read. To close another would make a server take each write at once.
    pub(crate) fn read_cheaply<T: Send>(
        &mut self,
        file: BorrowedFd,
        read: impl Fn(BorrowedFd) -> io::Result<T> + Sync,
    ) -> io::Result<T> {
        read(file).or_else(|_| {
            self.reader.must_stay_open |= self.watch.is_remote == Some(true) && self.holders > 0;
            self.read(file, |it| read(it.as_fd()))
        })
    }

    /// Takes the file as it is.
    pub fn begin_watch(&mut self, file: BorrowedFd) -> io::Result<()> {
        let status = self.examine(file)?;
        self.accept(file, &status)
    }

    fn accept(&mut self, file: BorrowedFd, status: &Statx) -> io::Result<()> {
        let len = status.stx_size;
        self.watch.changed = time(status.stx_ctime);
        self.watch.imprint = if self.watch.is_mapped && len <= LARGEST_SUMMED {
            Imprint::Summed(len, self.read(file, |it| sum(it, 0..len))?)
        } else if self.is_dated(file) || self.is_settled() {
            Imprint::Dated(len, time(status.stx_mtime))
        } else {
            Imprint::Measured(len)
        };
        Ok(())
    }

    /// Returns the file's length.
    pub fn look_for_others(&mut self, file: BorrowedFd) -> io::Result<u64> {
        let (status, imprint) = (self.examine(file)?, self.watch.imprint);
        match imprint {
            Imprint::Unknown => {}
            Imprint::Dated(len, _) if self.watch.retimers > 0 && len == status.stx_size => {}
            Imprint::Dated(len, _) | Imprint::Measured(len) | Imprint::Summed(len, _)
                if !imprint.fits(&status) =>
            {
                self.others_have_written(status.stx_size > len);
            }
            Imprint::Dated(..) if self.watch.changed != time(status.stx_ctime) => {
                self.watch.has_doubt |= self.is_written
                    && self.given.is_none()
                    && !self.deeds.iter().any(|it| it.moves_time_of_change());
                self.mark_dirty(EVERYTHING);
            }
            Imprint::Measured(_) if self.is_settled() || self.is_dated(file) => {
                // From now on it can be dated, but until now a write could have gone unseen.
                self.accept(file, &status)?;
                self.mark_dirty(EVERYTHING);
                return Ok(status.stx_size);
            }
            Imprint::Dated(..) | Imprint::Measured(_) | Imprint::Summed(..) => {
                return Ok(status.stx_size);
            }
        }
        self.accept(file, &status).map(|()| status.stx_size)
    }

    /// The same, and for their stores through mappings too.
    pub fn search_for_others(&mut self, file: BorrowedFd) -> io::Result<()> {
        let len = self.look_for_others(file)?;
        let found = self.share_of_sum(file, &EVERYTHING, len)?;
        if matches!(self.watch.imprint, Imprint::Summed(_, left) if left != found) {
            self.others_have_written(false);
            self.watch.imprint = Imprint::Summed(len, found);
        }
        Ok(())
    }

    fn others_have_written(&mut self, has_grown: bool) {
        self.watch.has_news = true;
        self.watch.written_over.clear();
        self.mark_dirty(EVERYTHING);
        if !has_grown || self.watch.is_overwritten && self.given.is_none() {
            self.watch.is_contended = true;
            self.spoil_save();
        }
    }

    /// The job has changed that part, whose [share](State::share_of_sum) was `old_share`.
    pub fn has_changed(
        &mut self,
        file: BorrowedFd,
        part: &Range<u64>,
        old_share: u64,
    ) -> io::Result<()> {
        let status = self.examine(file)?;
        match self.watch.imprint {
            Imprint::Summed(_, all) if status.stx_size <= LARGEST_SUMMED => {
                let share = self.share_of_sum(file, part, status.stx_size)?;
                let all = all.wrapping_sub(old_share).wrapping_add(share);
                self.watch.imprint = Imprint::Summed(status.stx_size, all);
                Ok(())
            }
            _ => self.accept(file, &status),
        }
    }

    /// Whether the job has written over a part of an older file, and the log lacks how it left that.
    pub fn has_unlogged_turn(&self) -> bool {
        self.is_writable
            && self.watch.is_overwritten
            && !self.is_own
            && !self.watch.is_imprint_logged
            && !self.watch.is_mapped
    }

    /// Whether a write to those bytes may hide some of others', unknown to a rollback.
    pub fn covers_others_bytes(&self, bytes: &Range<u64>) -> bool {
        let is_known = || match self.watch.takes_turns {
            true => self.watch.is_mapped || self.deeds.contains(&Deed::Took),
            false => self.watch.written_over.gaps(bytes).next().is_none(),
        };
        self.watch.others_wrote_in.is_some()
            && !bytes.is_empty()
            && self.given.is_none()
            && !is_known()
    }

    /// Another's write may hide behind one of the job's: within a tick of the clock, or on a server.
    pub fn may_hide_others_writes(&self) -> bool {
        let Watch { takes_turns, is_contended, is_overwritten, is_remote, .. } = self.watch;
        let is_exposed = is_overwritten && !self.is_own || is_remote == Some(true);
        self.is_writable && (takes_turns || is_contended || is_exposed)
    }
}
