//! A node's side of its loans.

use std::collections::BTreeMap;
use std::mem;

use super::asking::Asking;
use super::read_ahead::ReadAhead;
use super::write_behind::WriteBehind;
use super::{Descriptor, Terms, ToBorrower, ToLender};

#[derive(Debug, PartialEq, Eq)]
pub enum Attempt<T> {
    Served(T),
    /// Try again after the next message from the lender.
    Wait,
    /// Make the call on the real file. If there was a loan, it is on its way back.
    Forward,
}

impl<T> Attempt<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Attempt<U> {
        match self {
            Attempt::Served(result) => Attempt::Served(convert(result)),
            Attempt::Wait => Attempt::Wait,
            Attempt::Forward => Attempt::Forward,
        }
    }
}

/// After any call on a descriptor, send what [`Borrower::poll`] gives for it.
pub struct Borrower {
    reading: BTreeMap<Descriptor, Reading>,
    writing: WriteBehind,
    asking: Asking,
    /// A loan for reading holds at most two pieces, and so do all those for writing.
    largest_piece: usize,
}

struct Reading {
    offset: u64,
    ahead: ReadAhead,
    calls: u64,
    awaits_answer: bool,
    /// It serves no more calls.
    is_ending: bool,
}

impl Borrower {
    pub fn new(largest_piece: usize) -> Borrower {
        let (reading, writing, asking) = Default::default();
        Borrower { reading, writing, asking, largest_piece }
    }

    /// At the offset, unless `at` says otherwise. It is never short.
    pub fn read(&mut self, file: Descriptor, at: Option<u64>, len: usize) -> Attempt<Vec<u8>> {
        self.attempt(file, |Reading { offset, ahead, .. }| {
            if !ahead.expects(at.unwrap_or(*offset), len) {
                return Attempt::Forward;
            }
            let Some(bytes) = ahead.take(at.unwrap_or(*offset), len) else {
                return Attempt::Wait;
            };
            if at.is_none() {
                *offset += len as u64;
            }
            Attempt::Served(bytes)
        })
    }

    /// `to` is given the offset. Only the real file can judge a place beyond what has been read.
    pub fn seek(&mut self, file: Descriptor, to: impl FnOnce(u64) -> Option<u64>) -> Attempt<u64> {
        self.attempt(file, |Reading { offset, ahead, .. }| {
            let Some(new) = to(*offset).filter(|new| new <= ahead.reach().end()) else {
                return Attempt::Forward;
            };
            *offset = new;
            Attempt::Served(new)
        })
    }

    /// At the offset, and whole.
    pub fn write(&mut self, file: Descriptor, bytes: &[u8]) -> Attempt<()> {
        if self.writing.includes(file) {
            return self.writing.write(file, bytes, self.largest_piece);
        }
        self.give_back(file);
        if self.asking.awaits(file) { Attempt::Wait } else { Attempt::Forward }
    }

    /// A write to `file` is likely soon.
    pub fn expect_write(&mut self, file: Descriptor) {
        // Asking ends every loan for writing, and those that are here are likely to be needed too.
        if self.writing.is_empty() {
            self.asking.begin(file);
        }
    }

    /// Saves the lender the trouble of a recall.
    pub fn give_back(&mut self, file: Descriptor) {
        self.attempt(file, |_| Attempt::<()>::Forward);
    }

    pub fn receive(&mut self, file: Descriptor, message: ToBorrower) {
        match message {
            ToBorrower::Lend(terms) => {
                self.asking.on_answer(file, true);
                self.accept(file, terms);
            }
            ToBorrower::Recall => {
                self.asking.on_answer(file, false);
                self.give_back(file);
            }
            ToBorrower::Stored => self.writing.on_stored(),
            ToBorrower::Fetched(piece) => {
                let loan = self.reading.get_mut(&file).expect("a loan outlasts its request");
                assert!(mem::take(&mut loan.awaits_answer), "an answer to no request");
                loan.ahead.add(piece.into_vec());
            }
        }
    }

    pub fn poll(&mut self, file: Descriptor) -> Vec<(Descriptor, ToLender)> {
        let mut messages = self.writing.poll();
        messages.extend(self.asking.poll().map(|file| (file, ToLender::Ask)));
        messages.extend(self.poll_reading(file).map(|message| (file, message)));
        messages
    }

    fn poll_reading(&mut self, file: Descriptor) -> Option<ToLender> {
        let loan = self.reading.get_mut(&file).filter(|loan| !loan.awaits_answer)?;
        if loan.is_ending {
            let Reading { offset, calls, .. } = self.reading.remove(&file)?;
            return Some(ToLender::Return { offset: Some(offset), calls });
        }
        let (from, len) = loan.ahead.next_piece()?;
        loan.awaits_answer = true;
        Some(ToLender::Fetch { from, len })
    }

    fn accept(&mut self, file: Descriptor, terms: Terms) {
        let Terms::Reading { offset, next } = terms else { return self.writing.accept(file) };
        let ahead = ReadAhead::new(next, self.largest_piece);
        let loan = Reading { offset, ahead, calls: 0, awaits_answer: false, is_ending: false };
        assert!(self.reading.insert(file, loan).is_none(), "{file:?} was lent twice");
    }

    /// A call that is no write.
    fn attempt<T>(
        &mut self,
        file: Descriptor,
        call: impl FnOnce(&mut Reading) -> Attempt<T>,
    ) -> Attempt<T> {
        if self.writing.includes(file) {
            self.writing.end();
        }
        let Some(loan) = self.reading.get_mut(&file).filter(|loan| !loan.is_ending) else {
            return Attempt::Forward;
        };
        let attempt = call(loan);
        match attempt {
            Attempt::Served(_) => loan.calls += 1,
            Attempt::Wait => {}
            Attempt::Forward => loan.is_ending = true,
        }
        attempt
    }
}
