//! A thread that borrows lines in place of fetching pages.

use std::collections::BTreeMap;

use tessellate_lines::{Body, Borrower, Bytes, Copies, Line, Post, Progress, Record};
use tessellate_types::{Access, Addr, NodeId, Span, USER_SPACE};

use super::program::Op;
use super::thread::State;
use super::{Step, ThreadId};
use crate::coverage::Mark;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Account {
    pub borrower: Borrower,
    pub copies: LineCopies,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct LineCopies(BTreeMap<Line, (Access, Bytes)>);

impl Copies for LineCopies {
    fn put(&mut self, line: Line, access: Access, bytes: &Bytes) {
        assert!(self.0.insert(line, (access, *bytes)).is_none(), "{line:?} is lent twice");
    }

    fn take(&mut self, line: Line) -> Bytes {
        self.0.remove(&line).expect("the thread has the line").1
    }
}

impl LineCopies {
    pub fn allow(&self, word: Addr, access: Access) -> bool {
        self.0.get(&Line::of(word)).is_some_and(|copy| copy.0 >= access)
    }

    pub fn word(&mut self, word: Addr) -> &mut [u8; 4] {
        let line = Line::of(word);
        let (_, bytes) = self.0.get_mut(&line).expect("the thread has the line");
        &mut bytes.as_chunks_mut().0[(word - line.addr()) as usize / 4]
    }
}

impl Step<'_> {
    pub(super) fn has_line(&self, id: ThreadId, word: Addr, access: Access) -> bool {
        let account = self.nodes[self.threads[id].node.index()].accounts.get(&id);
        account.is_some_and(|it| it.copies.allow(word, access))
    }

    /// The thread has faulted. Returns whether it now needs lines.
    pub(super) fn begin_need(&mut self, id: ThreadId, words: &[(Addr, Access)]) -> bool {
        let (op, thread) = (self.op(id), &self.threads[id]);
        let suits = words.len() <= 2
            && !(op.is_futex() || matches!(op, Op::Visit(_)))
            && !thread.must_fetch
            && thread.fault.is_none();
        let Some(guesses) = self.plan.borrowers.get(&id).filter(|_| suits) else { return false };
        let guesses = Vec::from_iter(guesses.iter().copied().filter(|_| self.driver.pick(2) == 0));
        let [first, last] = [words[0], words[words.len() - 1]];
        let memory = &self.nodes[thread.node.index()].memory;
        let allowed =
            Vec::from_iter(guesses.iter().filter(|it| memory.has_right(it.0.addr(), it.1)));
        let access = first.1.max(last.1);
        if !words.iter().all(|it| memory.has_right(it.0, access)) {
            return false;
        }
        self.threads[id].needs_lines = true;
        self.with_account(self.threads[id].node, id, |borrower, copies, post| {
            borrower.need([first.0, last.0].map(Line::of), access);
            borrower.retain(&guesses, copies, post);
            borrower.advance(copies, post);
            allowed.into_iter().for_each(|it| borrower.guess(it.0, it.1, copies, post));
        });
        true
    }

    /// Goes on with the thread's need. Says if the instruction can run, which [`Step::end_need`] must follow.
    pub(super) fn serve_need(&mut self, id: ThreadId, words: &[(Addr, Access)]) -> bool {
        let node = self.threads[id].node;
        let (memory, access) =
            (&self.nodes[node.index()].memory, words[0].1.max(words[words.len() - 1].1));
        let has_rights = words.iter().all(|it| memory.has_right(it.0, access));
        let (progress, is_recalled) = self.with_account(node, id, |borrower, copies, post| {
            let progress =
                if has_rights { borrower.advance(copies, post) } else { Progress::Refused };
            (progress, borrower.is_recalled())
        });
        match progress {
            Progress::Waiting => self.threads[id].state = State::Borrowing,
            Progress::Pinned if is_recalled || !self.driver.dawdles() => {
                self.driver.note_if(is_recalled, Mark::LineRecalledBeforeUse);
                self.driver.note_if(
                    Line::of(words[0].0) != Line::of(words[words.len() - 1].0),
                    Mark::TwoLinesPinned,
                );
                return true;
            }
            Progress::Pinned | Progress::Refused => {
                self.driver.note_if(progress == Progress::Refused, Mark::NeedRefused);
                self.threads[id].must_fetch = progress == Progress::Refused;
                self.end_need(id);
                self.make_ready(id);
            }
        }
        false
    }

    pub(super) fn end_need(&mut self, id: ThreadId) {
        if std::mem::take(&mut self.threads[id].needs_lines) {
            self.with_account(self.threads[id].node, id, |it, copies, post| it.unpin(copies, post));
        }
    }

    /// The thread leaves its node.
    pub(super) fn give_back_lines(&mut self, id: ThreadId) {
        let node = self.threads[id].node;
        self.end_need(id);
        if self.nodes[node.index()].accounts.contains_key(&id) {
            self.with_account(node, id, |it, copies, post| it.revoke(USER_SPACE, copies, post));
        }
    }

    pub(super) fn revoke_lines(&mut self, me: NodeId, span: Span) {
        for id in Vec::from_iter(self.nodes[me.index()].accounts.keys().copied()) {
            let has_lost = self.with_account(me, id, |borrower, copies, post| {
                let had = copies.0.len();
                borrower.revoke(span, copies, post);
                copies.0.len() < had
            });
            self.driver.note_if(has_lost, Mark::LineRevoked);
        }
    }

    pub(super) fn on_record_for_borrower(&mut self, me: NodeId, record: Record) {
        let id = ThreadId::from(record.borrower);
        self.driver.note_if(record.body == Body::Refused, Mark::LineRefused);
        let is_answered = self.with_account(me, id, |borrower, copies, post| {
            borrower.receive(&record, copies, post);
            borrower.is_answered()
        });
        if is_answered
            && (self.threads[id].node, &self.threads[id].state) == (me, &State::Borrowing)
        {
            self.make_ready(id);
        }
    }

    fn with_account<T>(
        &mut self,
        me: NodeId,
        id: ThreadId,
        step: impl FnOnce(&mut Borrower, &mut LineCopies, &mut Post) -> T,
    ) -> T {
        let (fresh, mut post) = (Borrower::new(id as u16, self.node_count()), Post::default());
        let fresh = Account { borrower: fresh, copies: LineCopies::default() };
        let accounts = &mut self.nodes[me.index()].accounts;
        let account = accounts.entry(id).or_insert_with(|| fresh.clone());
        let result = step(&mut account.borrower, &mut account.copies, &mut post);
        if *account == fresh {
            accounts.remove(&id);
        }
        self.send_records(me, post);
        result
    }
}
