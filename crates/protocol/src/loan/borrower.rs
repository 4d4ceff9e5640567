//! A node's side of its loans.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use super::asking::Asking;
use super::read_ahead::ReadAhead;
use super::write_behind::WriteBehind;
use super::{Descriptor, Place, Plan, Terms, ToBorrower, ToLender};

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
    source: Source,
    calls: u64,
    awaits_answer: bool,
    /// It serves no more calls.
    is_ending: bool,
}

enum Source {
    Ahead(ReadAhead),
    InPlace(Arc<Place>),
}

impl Borrower {
    pub fn new(largest_piece: usize) -> Borrower {
        let (reading, writing, asking) = Default::default();
        Borrower { reading, writing, asking, largest_piece }
    }

    /// At the offset, unless `at` says otherwise. It is never short.
    pub fn read(&mut self, file: Descriptor, at: Option<u64>, len: usize) -> Attempt<Vec<u8>> {
        self.attempt(file, |Reading { offset, source, .. }| {
            let Source::Ahead(ahead) = source else { return Attempt::Forward };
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

    /// For the same read, if the file is lent in place and has all of those bytes.
    pub fn plan(&self, file: Descriptor, at: Option<u64>, len: usize) -> Option<Plan> {
        let loan = self.reading.get(&file).filter(|loan| !loan.is_ending)?;
        let Source::InPlace(place) = &loan.source else { return None };
        let start = at.unwrap_or(loan.offset);
        let end = start.checked_add(len as u64).filter(|&end| end <= place.version.len)?;
        let plan = || Plan { place: place.clone(), range: start..end, moves_offset: at.is_none() };
        (1..=self.largest_piece).contains(&len).then(plan)
    }

    /// Serves the read with the bytes that were found since the plan was made, if they still will do.
    pub fn commit(&mut self, file: Descriptor, plan: &Plan) -> Attempt<()> {
        self.attempt(file, |Reading { offset, source, .. }| {
            let is_same_loan =
                matches!(source, Source::InPlace(it) if Arc::ptr_eq(it, &plan.place));
            if !is_same_loan || plan.moves_offset && *offset != plan.range.start {
                return Attempt::Forward;
            }
            if plan.moves_offset {
                *offset = plan.range.end;
            }
            Attempt::Served(())
        })
    }

    /// `to` is given the offset. Only the real file can judge a place beyond what has been read.
    pub fn seek(&mut self, file: Descriptor, to: impl FnOnce(u64) -> Option<u64>) -> Attempt<u64> {
        self.attempt(file, |Reading { offset, source, .. }| {
            let known = match source {
                Source::Ahead(ahead) => *ahead.reach().end(),
                Source::InPlace(place) => place.version.len,
            };
            let Some(new) = to(*offset).filter(|&new| new <= known) else {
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
                let Source::Ahead(ahead) = &mut loan.source else { unreachable!("it has fetched") };
                ahead.add(piece.into_vec());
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
        let Source::Ahead(ahead) = &mut loan.source else { return None };
        let (from, len) = ahead.next_piece()?;
        loan.awaits_answer = true;
        Some(ToLender::Fetch { from, len })
    }

    fn accept(&mut self, file: Descriptor, terms: Terms) {
        let (offset, source) = match terms {
            Terms::Reading { offset, next } => {
                (offset, Source::Ahead(ReadAhead::new(next, self.largest_piece)))
            }
            Terms::InPlace { offset, place } => (offset, Source::InPlace(place.into())),
            Terms::Writing => return self.writing.accept(file),
        };
        let loan = Reading { offset, source, calls: 0, awaits_answer: false, is_ending: false };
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
