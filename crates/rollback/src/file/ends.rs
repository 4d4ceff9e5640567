//! Keeps a file's [`End`]s as the job changes it. Only what the job writes over is read.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use rangemap::RangeSet;
use tessellate_hostfs::inode_of;

use super::{EVERYTHING, State};
use crate::blocks::BLOCK;
use crate::log::appends::Tail;
use crate::log::end::{End, Sum};
use crate::saved::Mark;

/// Beyond that the gaps between them are read too.
const MOST_RUNS: usize = 4096;

/// What a change puts in its part of a file.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Bytes(&'a [u8]),
    /// The part is cut off, or moved, which leaves no proof.
    Nothing,
    /// It has to be read back.
    Unknown,
}

#[derive(Default)]
pub struct Ends {
    /// With their generations: the first that is not committed, and the last.
    all: Vec<(Mark, End)>,
    /// Elsewhere the job's bytes are zeroes.
    written: RangeSet<u64>,
}

impl Ends {
    /// Before the generation's first change, to a file that had that length at its cut.
    pub fn begin(&mut self, generation: Mark, len: u64) {
        self.all.truncate(1);
        self.all.reserve_exact(1);
        self.all.push((generation, End { from: len, to: len, sum: Sum::default() }));
    }

    pub fn forget_before(&mut self, mark: Mark) {
        self.all.retain(|it| it.0 >= mark);
        if self.all.is_empty() {
            *self = Ends::default();
        }
    }

    fn list(&self) -> Vec<End> {
        self.all.iter().map(|it| it.1).collect()
    }

    fn will_write(&mut self, part: Range<u64>) {
        if !part.is_empty() {
            self.all.iter_mut().for_each(|(_, it)| it.to = it.to.max(part.end));
            self.written.insert(part);
        }
        if self.written.len() > MOST_RUNS {
            let end = self.written.last().map_or(0, |it| it.end);
            self.written.insert(0..end);
        }
    }

    fn add(&mut self, bytes: &[u8], at: u64) {
        let mut last = None;
        for (_, end) in &mut self.all {
            let skipped = end.from.saturating_sub(at).min(bytes.len() as u64);
            let sum = || (skipped, Sum::of(&bytes[skipped as usize..], at + skipped));
            let share = last.filter(|it: &(u64, Sum)| it.0 == skipped).unwrap_or_else(sum);
            (end.sum, last) = (end.sum.plus(share.1), Some(share));
        }
        self.will_write(at..at + bytes.len() as u64);
    }
}

impl State {
    /// Lets `change` put that in that part of a file of `len`. It returns how many bytes it wrote.
    pub fn summing_ends<E>(
        &mut self,
        (file, len): (BorrowedFd, u64),
        (part, content): (&Range<u64>, Content),
        note: impl Fn(Vec<End>),
        change: impl FnOnce(&mut State) -> Result<u64, E>,
    ) -> Result<u64, E> {
        self.add_own_messages(file, len);
        let (start, before) = (part.start, self.watch.ends.list());
        match content {
            Content::Bytes(bytes) => {
                let part = start..start.saturating_add(bytes.len() as u64);
                // No file has such offsets, so the call fails.
                if part.end > i64::MAX as u64 {
                    return change(self);
                }
                let is_overwrite = !part.is_empty() && self.watch.ends.written.overlaps(&part);
                self.weigh_written(file, &part, Sum::minus);
                self.watch.ends.add(bytes, start);
                // The launcher may be killed on either side of the write.
                note([before, self.watch.ends.list()].concat());
                let outcome = change(self);
                let count = *outcome.as_ref().unwrap_or(&0);
                if let Some(refused @ [_, ..]) = bytes.get(count as usize..) {
                    for (_, end) in &mut self.watch.ends.all {
                        let from = end.from.clamp(start + count, part.end);
                        let skipped = (from - start - count) as usize;
                        end.sum = end.sum.minus(Sum::of(&refused[skipped..], from));
                    }
                    // What still stands there could no longer be told from another's.
                    self.watch.ends.all.retain(|_| !is_overwrite);
                    note(self.watch.ends.list());
                }
                outcome
            }
            Content::Nothing => {
                for (_, end) in self.watch.ends.all.iter_mut().filter(|it| it.1.from >= start) {
                    *end = End { from: start, to: start, sum: Sum::default() };
                }
                self.weigh_written(file, part, Sum::minus);
                self.watch.ends.written.remove(start.min(EVERYTHING.end - 1)..EVERYTHING.end);
                self.watch.ends.all.iter_mut().for_each(|(_, it)| it.to = it.to.min(start));
                note([before, self.watch.ends.list()].concat());
                change(self)
            }
            Content::Unknown => {
                // An exchange in a mapping may leave what another has stored there.
                if part.end.saturating_sub(start) <= BLOCK {
                    self.watch.ends.will_write(part.clone());
                }
                self.weigh_written(file, part, Sum::minus);
                let outcome = change(self);
                self.watch
                    .ends
                    .will_write(start..start.saturating_add(*outcome.as_ref().unwrap_or(&0)));
                self.weigh_written(file, part, Sum::plus);
                note(self.watch.ends.list());
                outcome
            }
        }
    }

    /// Applies to each end the sum of what is in that part now, where the job has written.
    fn weigh_written(&mut self, file: BorrowedFd, part: &Range<u64>, apply: fn(Sum, Sum) -> Sum) {
        let mut ends = std::mem::take(&mut self.watch.ends);
        ends.all.retain_mut(|(_, end)| {
            let part = part.start.max(end.from)..part.end.min(end.to);
            let runs = (!part.is_empty()).then(|| ends.written.overlapping(&part));
            runs.into_iter().flatten().all(|run| {
                let run = run.start.max(part.start)..run.end.min(part.end);
                let sum = self.read_cheaply(file, |it| Sum::read(it, run.clone()));
                sum.map(|sum| end.sum = apply(end.sum, sum)).is_ok()
            })
        });
        self.watch.ends = ends;
    }

    /// Those that have followed the job's last write, as with `>log 2>&1`.
    fn add_own_messages(&mut self, file: BorrowedFd, len: u64) {
        let has_grown = self.watch.ends.all.iter().any(|it| it.1.to < len);
        if self.given.is_none() || !has_grown || inode_of(file) != inode_of(io::stderr()) {
            return;
        }
        let mut messages = Vec::new();
        for index in 0..self.watch.ends.all.len() {
            let to = self.watch.ends.all[index].1.to;
            let read = |bytes: &mut [u8], at| {
                self.read(file, |it| it.read_exact_at(bytes, at))?;
                messages = if at == to { bytes.to_vec() } else { Vec::new() };
                Ok(())
            };
            if len > to && !Tail::at(to).past_messages(len, read).is_shared(len) {
                let end = &mut self.watch.ends.all[index].1;
                (end.sum, end.to) = (end.sum.plus(Sum::of(&messages, to)), len);
                self.watch.ends.written.insert(to..len);
            }
        }
    }
}
