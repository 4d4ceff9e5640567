//! A node's side of its loans.

use std::collections::BTreeMap;
use std::mem;

use super::read_ahead::ReadAhead;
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
    loans: BTreeMap<Descriptor, Borrowed>,
    /// A loan holds at most two pieces.
    largest_piece: usize,
}

struct Borrowed {
    state: State,
    calls: u64,
    awaits_answer: bool,
    /// It serves no more calls.
    is_ending: bool,
}

enum State {
    Reading { offset: u64, ahead: ReadAhead },
    Writing { unsent: Vec<u8> },
}

impl Borrower {
    pub fn new(largest_piece: usize) -> Borrower {
        Borrower { loans: BTreeMap::new(), largest_piece }
    }

    /// At the offset, unless `at` says otherwise. It is never short.
    pub fn read(&mut self, file: Descriptor, at: Option<u64>, len: usize) -> Attempt<Vec<u8>> {
        self.attempt(file, |state| match state {
            State::Reading { offset, ahead } if ahead.expects(at.unwrap_or(*offset), len) => {
                let Some(bytes) = ahead.take(at.unwrap_or(*offset), len) else {
                    return Attempt::Wait;
                };
                if at.is_none() {
                    *offset += len as u64;
                }
                Attempt::Served(bytes)
            }
            _ => Attempt::Forward,
        })
    }

    /// `to` is given the offset. Only the real file can judge a place beyond what has been read.
    pub fn seek(&mut self, file: Descriptor, to: impl FnOnce(u64) -> Option<u64>) -> Attempt<u64> {
        self.attempt(file, |state| {
            let State::Reading { offset, ahead } = state else { return Attempt::Forward };
            let Some(new) = to(*offset).filter(|new| new <= ahead.reach().end()) else {
                return Attempt::Forward;
            };
            *offset = new;
            Attempt::Served(new)
        })
    }

    /// At the offset, and whole.
    pub fn write(&mut self, file: Descriptor, bytes: &[u8]) -> Attempt<()> {
        let most = self.largest_piece;
        self.attempt(file, |state| match state {
            State::Writing { unsent } if unsent.len() + bytes.len() <= most => {
                unsent.extend_from_slice(bytes);
                Attempt::Served(())
            }
            State::Writing { .. } if bytes.len() <= most => Attempt::Wait,
            _ => Attempt::Forward,
        })
    }

    /// Saves the lender the trouble of a recall.
    pub fn give_back(&mut self, file: Descriptor) {
        self.attempt(file, |_| Attempt::<()>::Forward);
    }

    pub fn receive(&mut self, file: Descriptor, message: ToBorrower) {
        match message {
            ToBorrower::Lend(terms) => self.accept(file, terms),
            ToBorrower::Recall => self.give_back(file),
            answer => {
                let loan = self.loans.get_mut(&file).expect("a loan outlasts its request");
                assert!(mem::take(&mut loan.awaits_answer), "an answer to no request");
                match (answer, &mut loan.state) {
                    (ToBorrower::Fetched(piece), State::Reading { ahead, .. }) => {
                        ahead.add(piece.into_vec());
                    }
                    (ToBorrower::Stored, State::Writing { .. }) => {}
                    _ => panic!("an answer to another kind of request"),
                }
            }
        }
    }

    pub fn poll(&mut self, file: Descriptor) -> Option<ToLender> {
        let loan = self.loans.get_mut(&file).filter(|loan| !loan.awaits_answer)?;
        let request = match &mut loan.state {
            State::Writing { unsent } if !unsent.is_empty() => {
                ToLender::Store(mem::take(unsent).into())
            }
            _ if loan.is_ending => return self.loans.remove(&file).map(Borrowed::into_return),
            State::Writing { .. } => return None,
            State::Reading { ahead, .. } => {
                ahead.next_piece().map(|(from, len)| ToLender::Fetch { from, len })?
            }
        };
        loan.awaits_answer = true;
        Some(request)
    }

    fn accept(&mut self, file: Descriptor, terms: Terms) {
        let state = match terms {
            Terms::Reading { offset, next } => {
                State::Reading { offset, ahead: ReadAhead::new(next, self.largest_piece) }
            }
            Terms::Writing => State::Writing { unsent: Vec::new() },
        };
        let loan = Borrowed { state, calls: 0, awaits_answer: false, is_ending: false };
        assert!(self.loans.insert(file, loan).is_none(), "{file:?} was lent twice");
    }

    fn attempt<T>(
        &mut self,
        file: Descriptor,
        call: impl FnOnce(&mut State) -> Attempt<T>,
    ) -> Attempt<T> {
        let Some(loan) = self.loans.get_mut(&file).filter(|loan| !loan.is_ending) else {
            return Attempt::Forward;
        };
        let attempt = call(&mut loan.state);
        match attempt {
            Attempt::Served(_) => loan.calls += 1,
            Attempt::Wait => {}
            Attempt::Forward => loan.is_ending = true,
        }
        attempt
    }
}

impl Borrowed {
    fn into_return(self) -> ToLender {
        let offset = match self.state {
            State::Reading { offset, .. } => Some(offset),
            State::Writing { .. } => None,
        };
        ToLender::Return { offset, calls: self.calls }
    }
}
