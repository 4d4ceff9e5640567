//! The bytes that lie just ahead of a file's reader.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// The first piece is this many times smaller than the largest.
const GROWTH: usize = 8;

pub struct ReadAhead {
    pieces: VecDeque<Vec<u8>>,
    /// How much of the first piece is behind the reader.
    used: usize,
    start: u64,
    end: u64,
    /// Grows with what has been read, so that what a recall wastes is in proportion.
    piece_len: usize,
    largest_piece: usize,
    asked: usize,
    has_met_end: bool,
}

impl ReadAhead {
    pub fn new(start: u64, largest_piece: usize) -> ReadAhead {
        ReadAhead {
            pieces: VecDeque::new(),
            used: 0,
            start,
            end: start,
            piece_len: largest_piece / GROWTH,
            largest_piece,
            asked: 0,
            has_met_end: false,
        }
    }

    /// Where a read may start.
    pub fn reach(&self) -> RangeInclusive<u64> {
        self.start..=self.end
    }

    /// Whether all these bytes are here, or may yet come.
    pub fn expects(&self, from: u64, len: usize) -> bool {
        self.reach().contains(&from)
            && (1..=self.largest_piece).contains(&len)
            && (!self.has_met_end || from + len as u64 <= self.end)
    }

    /// Forgets what lies before `from`. Takes all of the bytes, or none.
    pub fn take(&mut self, from: u64, len: usize) -> Option<Vec<u8>> {
        self.advance((from - self.start) as usize, |_| ());
        if self.held() < len {
            self.piece_len = self.piece_len.max(len);
            return None;
        }
        let mut bytes = Vec::with_capacity(len);
        self.advance(len, |part| bytes.extend_from_slice(part));
        self.piece_len = self.largest_piece.min(self.piece_len + len);
        Some(bytes)
    }

    /// The position and length of a piece to fetch now. It must then be given to `add`.
    pub fn next_piece(&mut self) -> Option<(u64, usize)> {
        self.asked = self.piece_len;
        (!self.has_met_end && self.held() <= self.piece_len).then_some((self.end, self.asked))
    }

    pub fn add(&mut self, piece: Vec<u8>) {
        self.has_met_end = piece.len() < self.asked;
        self.end += piece.len() as u64;
        self.pieces.push_back(piece);
    }

    fn held(&self) -> usize {
        (self.end - self.start) as usize
    }

    fn advance(&mut self, mut len: usize, mut visit: impl FnMut(&[u8])) {
        self.start += len as u64;
        while len > 0 {
            let rest = &self.pieces[0][self.used..];
            let part = &rest[..rest.len().min(len)];
            visit(part);
            len -= part.len();
            self.used += part.len();
            if part.len() == rest.len() {
                self.pieces.pop_front();
                self.used = 0;
            }
        }
    }
}
