//! One thread's side: the lines that it has asked for, and those that it has.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use tessellate_types::{Access, Span};

use crate::map::Map;
use crate::{Body, Bytes, Line, Post, Record};

/// A thread never has more copies than this.
pub const MOST_LINES: usize = 1024;
/// After [`Borrower::retain`] there is room for this many, with those that were listed.
pub const MOST_GUESSES: usize = 512;
/// An access lies in two lines at most.
const NEEDED_LINES: usize = 2;
/// A line that is only read goes back once it has been left out of so many lists in a row.
const MOST_AGE: u8 = 2;

/// The copies that a thread's instructions use.
pub trait Copies {
    /// The line is absent. Only the thread itself calls this.
    fn put(&mut self, line: Line, access: Access, bytes: &Bytes);
    /// The thread may be running. When this returns, each of its accesses to the line is in the
    /// result, or will never be made.
    fn take(&mut self, line: Line) -> Bytes;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Ask again once the borrower [is answered](Borrower::is_answered).
    Waiting,
    /// The lines are among the copies, and stay there until [`Borrower::unpin`].
    Pinned,
    /// The thread must use the page.
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Borrower {
    number: u16,
    nodes: u16,
    /// From the request until the line goes back, or its refusal is collected.
    loans: Map<Line, Loan>,
    /// Answers that the thread has yet to collect. A refusal has no bytes.
    answers: Vec<(Line, Option<Bytes>)>,
    unanswered_guesses: usize,
    /// More than one if the thread has given up waiting.
    unanswered_needs: Vec<Line>,
    /// Lines that must go back, but are pinned or have yet to come.
    owed: BTreeMap<Line, Debt>,
    want: Option<Want>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Loan {
    access: Access,
    /// It is among the copies.
    is_here: bool,
    age: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Debt {
    AfterUse,
    Unused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Want {
    /// The same line twice, unless the access straddles.
    lines: [Line; NEEDED_LINES],
    access: Access,
    has_asked: bool,
    /// The second line is only guessed, since to wait for it with the first pinned could deadlock.
    guesses_left: u8,
    is_met: bool,
}

impl Borrower {
    pub fn new(number: u16, nodes: u16) -> Borrower {
        let (loans, answers, unanswered_guesses, unanswered_needs, owed, want) = Default::default();
        Borrower { number, nodes, loans, answers, unanswered_guesses, unanswered_needs, owed, want }
    }

    /// The thread cannot go on without `lines`, which may be the same one twice. [`Borrower::advance`]
    /// follows, and in the end [`Borrower::unpin`].
    pub fn need(&mut self, lines: [Line; NEEDED_LINES], access: Access) {
        assert!(self.want.is_none());
        // The first guess may find the page not yet kept.
        self.want = Some(Want { lines, access, has_asked: false, guesses_left: 2, is_met: false });
    }

    /// Collects the answers, and asks for what the need still lacks.
    pub fn advance(&mut self, copies: &mut dyn Copies, post: &mut Post) -> Progress {
        self.collect(copies);
        let mut want = self.want.expect("there is a need");
        let Want { lines: [first, second], access, .. } = want;
        let has = |line| self.loans.get(&line).is_some_and(|it| it.is_here && it.access >= access);
        let (has_first, has_second) = (has(first), has(second));
        if has_first && has_second {
            self.want = Some(Want { is_met: true, ..want });
            return Progress::Pinned;
        }
        if self.loans.get(&first).is_some_and(|it| !it.is_here) || has_first && !self.is_answered()
        {
            return Progress::Waiting;
        }
        if if has_first { want.guesses_left == 0 } else { want.has_asked } {
            return Progress::Refused;
        }
        if self.loans.len() + NEEDED_LINES > MOST_LINES {
            self.give_back_if(|line, _| !want.lines.contains(&line), copies, post);
        }
        if !has_first {
            want.has_asked = true;
            self.ask(first, access, true, copies, post);
        }
        if second != first && !has_second && want.guesses_left > 0 {
            want.guesses_left -= 1;
            self.ask(second, access, false, copies, post);
        }
        self.want = Some(want);
        Progress::Waiting
    }

    /// Whether nothing more will come that the thread should wait for.
    pub fn is_answered(&self) -> bool {
        let is_awaited = |it: Want| self.unanswered_needs.contains(&it.lines[0]);
        self.unanswered_guesses == 0 && !self.want.is_some_and(is_awaited)
    }

    /// Whether somebody is waiting for a line that is pinned.
    pub fn is_recalled(&self) -> bool {
        self.want.is_some_and(|want| want.lines.iter().any(|it| self.owed.contains_key(it)))
    }

    /// Ends the need, whether it was met or not.
    pub fn unpin(&mut self, copies: &mut dyn Copies, post: &mut Post) {
        for line in self.want.take().into_iter().flat_map(|it| it.lines) {
            if let Some(&debt) = self.owed.get(&line) {
                self.repay(line, debt, |line| copies.take(line), post);
            }
        }
    }

    /// Asks for a line that may be of use, if there is room.
    pub fn guess(&mut self, line: Line, access: Access, copies: &mut dyn Copies, post: &mut Post) {
        if self.loans.len() + NEEDED_LINES < MOST_LINES && !self.is_pinned(line) {
            self.ask(line, access, false, copies, post);
        }
    }

    /// Gives back the written lines that are not `listed`, and read ones that are old or in the way.
    pub fn retain(&mut self, listed: &[(Line, Access)], copies: &mut dyn Copies, post: &mut Post) {
        self.collect(copies);
        let mut newcomers = 0;
        self.loans.values_mut().for_each(|loan| loan.age = loan.age.saturating_add(1));
        for (line, _) in listed {
            self.loans.get_mut(line).map_or_else(|| newcomers += 1, |loan| loan.age = 0);
        }
        let has_room = self.loans.len() + newcomers + 2 * NEEDED_LINES <= MOST_LINES;
        let most_age = |access| if has_room && access == Access::Read { MOST_AGE } else { 0 };
        self.give_back_if(|_, loan| loan.age > most_age(loan.access), copies, post);
    }

    /// Gives back a line that is of no more use, if it is among the copies.
    pub fn release(&mut self, line: Line, copies: &mut dyn Copies, post: &mut Post) {
        if self.loans.get(&line).is_some_and(|it| it.is_here) && !self.is_pinned(line) {
            self.repay(line, Debt::AfterUse, |line| copies.take(line), post);
        }
    }

    /// The thread may use `span` no longer, pinned or not, nor the lines there that it has asked for.
    pub fn revoke(&mut self, span: Span, copies: &mut dyn Copies, post: &mut Post) {
        let range = Line::covering(span);
        let lines = Vec::from_iter(self.loans.keys().copied().filter(|it| range.contains(it)));
        lines.into_iter().for_each(|it| self.repay(it, Debt::Unused, |it| copies.take(it), post));
    }

    pub fn receive(&mut self, record: &Record, copies: &mut dyn Copies, post: &mut Post) {
        let line = record.line;
        let debt = match &record.body {
            Body::Lent(bytes) => self.on_answer(line, Some(*bytes)),
            Body::Refused => self.on_answer(line, None),
            Body::Recall => Some(*self.owed.get(&line).unwrap_or(&Debt::AfterUse)),
            _ => unreachable!("it is for a keeper"),
        };
        if let Some(debt) = debt {
            self.repay(line, debt, |line| copies.take(line), post);
        }
    }

    fn on_answer(&mut self, line: Line, bytes: Option<Bytes>) -> Option<Debt> {
        match self.unanswered_needs.iter().position(|it| *it == line) {
            Some(index) => _ = self.unanswered_needs.remove(index),
            None => self.unanswered_guesses -= 1,
        }
        self.answers.push((line, bytes));
        self.owed.get(&line).copied()
    }

    fn collect(&mut self, copies: &mut dyn Copies) {
        for (line, bytes) in &self.answers {
            let Entry::Occupied(mut loan) = self.loans.entry(*line) else {
                panic!("an answer that nobody asked for")
            };
            match bytes {
                Some(bytes) => {
                    copies.put(*line, loan.get().access, bytes);
                    loan.get_mut().is_here = true;
                }
                None => _ = loan.remove(),
            }
        }
        self.answers.clear();
    }

    /// Nothing is sent if the line has been asked for already, or is here with that access.
    fn ask(
        &mut self,
        line: Line,
        access: Access,
        is_needed: bool,
        copies: &mut dyn Copies,
        post: &mut Post,
    ) {
        match self.loans.entry(line) {
            Entry::Vacant(place) => _ = place.insert(Loan { access, is_here: false, age: 0 }),
            Entry::Occupied(loan) if !loan.get().is_here || loan.get().access >= access => return,
            Entry::Occupied(_) => {
                self.repay(line, Debt::Unused, |line| copies.take(line), post);
                return self.ask(line, access, is_needed, copies, post);
            }
        }
        match is_needed {
            true => self.unanswered_needs.push(line),
            false => self.unanswered_guesses += 1,
        }
        self.send(line, if is_needed { Body::Need(access) } else { Body::Guess(access) }, post);
    }

    /// Gives the line back, or notes that it must go as soon as it can.
    fn repay(&mut self, line: Line, debt: Debt, take: impl FnOnce(Line) -> Bytes, post: &mut Post) {
        let Some(&loan) = self.loans.get(&line) else { return };
        let answer = self.answers.iter().rposition(|it| !loan.is_here && it.0 == line);
        let is_refused = answer.is_some_and(|index| self.answers[index].1.is_none());
        let is_in_use = debt == Debt::AfterUse && self.is_pinned(line) && !is_refused;
        if is_in_use || !loan.is_here && answer.is_none() {
            self.owed.insert(line, debt);
            return;
        }
        self.owed.remove(&line);
        self.loans.remove(&line);
        match answer.map(|index| self.answers.remove(index)) {
            Some(_) if is_refused => {}
            Some(_) => self.send(line, Body::Back, post),
            None => self.send(line, loan.end(take(line)), post),
        }
    }

    fn give_back_if(
        &mut self,
        is_due: impl Fn(Line, Loan) -> bool,
        copies: &mut dyn Copies,
        post: &mut Post,
    ) {
        let mut loans = std::mem::take(&mut self.loans);
        loans.retain(|&line, &mut loan| {
            let goes = loan.is_here && is_due(line, loan) && !self.is_pinned(line);
            goes.then(|| self.send(line, loan.end(copies.take(line)), post)).is_none()
        });
        self.loans = loans;
    }

    fn is_pinned(&self, line: Line) -> bool {
        self.want.is_some_and(|it| it.lines[0] == line || it.is_met && it.lines[1] == line)
    }

    fn send(&self, line: Line, body: Body, post: &mut Post) {
        post.send(line.extent().home(self.nodes), Record { borrower: self.number, line, body });
    }
}

impl Loan {
    fn end(self, bytes: Bytes) -> Body {
        if self.access == Access::Write { Body::Written(bytes) } else { Body::Back }
    }
}
