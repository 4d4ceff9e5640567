//! Where a stream may be cut without cutting a write.
//!
//! Small writes share a *piece* of up to [`PIPE_BUF`] bytes, and a larger one is a piece by itself. So
//! the list takes at most 8 bytes for each 2 KiB. It is spooled, saved and archived as the stream is.

use std::io;

use anyhow::Result;
use rustix::pipe::PIPE_BUF;
use serde::{Deserialize, Serialize};
use tessellate_rollback::{Fence, Source};
use tessellate_types::Block;

use crate::archive::Archive;
use crate::spool::Spool;

pub const PIECE: u64 = PIPE_BUF as u64;
const ENTRY: u64 = size_of::<u64>() as u64;
/// More than the largest pipe has buffers.
const MOST_AT_ONCE: u64 = 512;

/// The end of a piece.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Border {
    pub at: u64,
    /// Otherwise it is only that of a pipe's buffer, which a write of over [`PIPE_BUF`] bytes may cross.
    pub is_firm: bool,
}

/// Positions here are those of the list, but for `known_from`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedBorders {
    known_from: u64,
    pub(crate) start: u64,
    archived: Option<[u8; 32]>,
    pub(crate) blocks: Vec<Block>,
}

pub struct Borders {
    pub list: Spool,
    pub archive: Option<Archive>,
    /// Before this, the ends of lines must stand for them.
    known_from: u64,
    /// The last piece can still grow, and is not in the list.
    last_start: u64,
    last: Border,
}

impl Borders {
    /// For a stream that goes on from `position`.
    pub fn new(list: Spool, position: u64) -> Borders {
        let last = Border { at: position, is_firm: true };
        Borders { list, archive: None, known_from: position, last_start: position, last }
    }

    /// For the saved bytes from `start` to `end`. Formats before 6 have no list.
    pub fn load(
        fence: &Fence,
        saved: Option<&SavedBorders>,
        (start, end): (u64, u64),
        archive_name: Option<String>,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Borders> {
        let none = SavedBorders { known_from: end, start: 0, archived: None, blocks: Vec::new() };
        let saved = saved.unwrap_or(&none);
        let mut borders =
            Borders::new(Spool::load(fence, saved.start, &saved.blocks, source)?, end);
        if let Some(name) = archive_name {
            borders.archive = Archive::open(fence, name, (saved.start, saved.archived), true)?.ok();
        }
        borders.known_from = saved.known_from;
        borders.reach_back(start);
        Ok(borders)
    }

    /// With no blocks yet, and with the end of its part of the list. Nothing may be forgotten meanwhile.
    pub fn to_save(&self, end: u64) -> io::Result<(SavedBorders, u64)> {
        let start = self.list.start();
        let archived = self.archive.as_ref().and_then(|it| it.hash_before(start));
        let saved = SavedBorders { known_from: self.known_from, start, archived, blocks: vec![] };
        Ok((saved, self.place_after(end)?.max(start)))
    }

    /// The stream has grown by `len` bytes, which must stay together.
    pub fn add(&mut self, len: u64, is_firm: bool) {
        if self.last.at + len - self.last_start > PIECE || self.last.is_firm && !is_firm {
            self.close();
        }
        self.last = Border { at: self.last.at + len, is_firm };
    }

    /// Nothing more joins the last piece.
    pub fn close(&mut self) {
        if self.last.at > self.last_start {
            self.list.add(&(self.last.at << 1 | u64::from(self.last.is_firm)).to_le_bytes());
            // The stream waits for a full disk, so this stays small.
            let _ = self.list.make_room();
            self.last_start = self.last.at;
        }
    }

    pub fn are_known_from(&self, position: u64) -> bool {
        self.known_from <= position
    }

    /// The next few after `from`, and at least one. They end at `limit`, which is a firm one.
    pub fn after(&self, stream: &Spool, from: u64, limit: u64) -> io::Result<Vec<Border>> {
        let mut borders = if self.are_known_from(from) {
            let place = self.place_after(from)?;
            let len = (self.list.end() - place).min(MOST_AT_ONCE * ENTRY);
            let listed = self.list.read(place, len)?;
            let last = (place + len == self.list.end()).then_some(self.last);
            listed.as_chunks().0.iter().map(decode).chain(last).collect()
        } else {
            let len = (self.known_from - from).min(16 * PIECE);
            let (text, mut at) = (stream.read(from, len)?, from);
            let ends = by_lines(&text).map(|it| {
                at += it.len() as u64;
                Border { at, is_firm: true }
            });
            // The last may end only where the text does.
            let is_sure = |it: &Border| it.at < from + len || it.at == self.known_from;
            Vec::from_iter(ends.filter(is_sure))
        };
        borders.dedup_by_key(|it| it.at);
        if let Some(beyond) = borders.iter().position(|it| it.at >= limit) {
            borders.splice(beyond.., [Border { at: limit, is_firm: true }]);
        }
        Ok(borders)
    }

    /// The end of what a file or a terminal must be given in one write.
    pub fn firm_after(&self, stream: &Spool, from: u64, limit: u64) -> io::Result<u64> {
        let borders = self.after(stream, from, limit)?;
        Ok(borders.iter().find(|it| it.is_firm).unwrap_or(&borders[0]).at)
    }

    /// `position` is that of a cut.
    pub fn forget_after(&mut self, position: u64) -> io::Result<()> {
        self.list.forget_after(self.place_after(position)?.max(self.list.start()));
        (self.last_start, self.last) = (position, Border { at: position, is_firm: true });
        Ok(())
    }

    /// An archive that fails is let go, since lines will then do.
    pub fn forget_before(&mut self, position: u64) {
        let Ok(place) = self.place_after(position) else { return };
        if place > self.list.start() {
            self.archive.take_if(|it| it.extend(&self.list, place).is_err());
            self.list.forget_before(place);
            self.reach_back(position);
        }
    }

    /// The list itself has all that come after `position`.
    fn reach_back(&mut self, position: u64) {
        match &self.archive {
            Some(archive) => self.list.reach_back(archive.file.clone()),
            None if self.list.start() > 0 => self.known_from = self.known_from.max(position),
            None => {}
        }
    }

    /// Where the list has the first that lies beyond `position`.
    fn place_after(&self, position: u64) -> io::Result<u64> {
        let (mut low, mut high) = (self.list.first() / ENTRY, self.list.end() / ENTRY);
        while low < high {
            let middle = low.midpoint(high);
            match decode(&self.list.read(middle * ENTRY, ENTRY)?.as_chunks().0[0]).at > position {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        Ok(low * ENTRY)
    }
}

fn decode(entry: &[u8; ENTRY as usize]) -> Border {
    let word = u64::from_le_bytes(*entry);
    Border { at: word >> 1, is_firm: word & 1 == 1 }
}

/// For bytes whose writes are not known: pieces that end with a line, unless that is too long for one.
pub fn by_lines(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let line_end = text
            .get(..PIPE_BUF)
            .filter(|_| text.len() > PIPE_BUF)
            .and_then(|it| it.iter().rposition(|&it| it == b'\n'));
        let len = line_end.map_or(text.len().min(PIPE_BUF), |at| at + 1);
        text.split_off(..len).filter(|it| !it.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spool() -> Spool {
        Spool::new(tempfile::tempfile().unwrap(), 0)
    }

    fn all(borders: &Borders, stream: &Spool, mut from: u64, limit: u64) -> Vec<u64> {
        let mut ends = Vec::new();
        while from < limit {
            ends.extend(borders.after(stream, from, limit).unwrap().iter().map(|it| it.at));
            from = *ends.last().unwrap();
        }
        ends
    }

    #[test]
    fn a_piece_is_whole_writes_that_a_pipe_keeps_together_or_one_write() {
        let (mut borders, mut writes) = (Borders::new(spool(), 0), vec![0]);
        let lens = (1..400_000_u64).map(|it| 1 + it * it % [90, 3000, 9000][it as usize / 7 % 3]);
        for len in lens {
            borders.add(len, true);
            writes.push(writes[writes.len() - 1] + len);
        }
        assert!(borders.list.takes_room());
        let (from, cut) = (writes[1000], writes[writes.len() - 1]);
        borders.close();
        borders.add(10_000, true);
        borders.add(10, true);
        borders.forget_after(cut).unwrap();
        borders.forget_before(from);
        borders.add(7, true);
        writes.push(cut + 7);
        let ends = [vec![from], all(&borders, &spool(), from, cut + 7)].concat();
        for piece in ends.windows(2) {
            let [first, last] = [0, 1].map(|it| writes.binary_search(&piece[it]).unwrap());
            assert!(piece[1] - piece[0] <= PIECE || last == first + 1);
        }
        assert!(ends.len() as u64 <= (cut - from) / 2048 + 3);
    }

    #[test]
    fn lines_stand_for_writes_that_are_not_known() {
        let (mut stream, text) = (spool(), "a line\n".repeat(30_000));
        stream.add(text.as_bytes());
        let mut borders = Borders::new(spool(), stream.end());
        borders.add(5000, true);
        let mut ends = all(&borders, &stream, 0, stream.end() + 5000);
        assert_eq!(ends.split_off(ends.len() - 2), [stream.end(), stream.end() + 5000]);
        assert!(ends.iter().zip(1..).all(|(&end, count)| end == 4095 * count));
    }

    #[test]
    fn a_file_is_given_all_that_came_from_a_pipe_at_once() {
        let mut borders = Borders::new(spool(), 0);
        [(9, true), (9, false), (4096, false), (9, true), (9, false), (4096, true)]
            .into_iter()
            .for_each(|(len, is_firm)| borders.add(len, is_firm));
        let firm = [0, 9, 4123].map(|from| borders.firm_after(&spool(), from, 8228).unwrap());
        assert_eq!(firm, [9, 4123, 8228]);
    }
}
