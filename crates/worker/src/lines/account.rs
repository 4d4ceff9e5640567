//! One borrower's loans, as its thread and the handlers of messages share them.

use std::sync::Arc;

use antidote::Mutex;
use parking_lot::RwLock;
use tessellate_lines::{Body, Borrower, Bytes, Copies, Line, MOST_LINES, Post, Record};
use tessellate_protocol::Ticket;
use tessellate_sys::{LineTable, LockedLines};
use tessellate_types::{Access, Span};

use super::{FIRST_PROXY, LentLines};
use crate::mailbox::Mail;
use crate::messages::PeerReply;

/// An account outlasts its thread, since answers may be on their way. The next thread takes it over.
#[derive(Default)]
pub struct Accounts {
    all: RwLock<Vec<&'static Account>>,
    vacant: Mutex<Vec<&'static Account>>,
}

pub struct Account {
    pub table: Arc<LineTable>,
    /// Its lock comes before the cached mappings'. Rights that are found under it last until the
    /// borrower is told of their revocation.
    books: Mutex<Books>,
}

pub struct Books {
    pub borrower: Borrower,
    /// It gets mail once the borrower is answered.
    pub waiter: Option<Ticket>,
}

pub struct Table<'a>(pub LockedLines<'a>);

impl Accounts {
    /// `None` if the host has no memory for another.
    pub fn open(&self, nodes: u16) -> Option<&'static Account> {
        let reused = self.vacant.lock().pop();
        reused.or_else(|| {
            let table = Arc::new(LineTable::new(MOST_LINES as u16).ok()?);
            let mut all = self.all.write();
            let borrower =
                Borrower::new(all.len().try_into().ok().filter(|it| *it < FIRST_PROXY)?, nodes);
            let books = Mutex::new(Books { borrower, waiter: None });
            all.push(Box::leak(Box::new(Account { table, books })));
            all.last().copied()
        })
    }

    pub fn close(&self, account: &'static Account) {
        self.vacant.lock().push(account);
    }

    /// The most threads that have borrowed at once.
    pub fn count(&self) -> usize {
        self.all.read().len()
    }

    pub fn get(&self, number: u16) -> &'static Account {
        self.all.read()[usize::from(number)]
    }

    pub fn revoke(&self, span: Span, post: &mut Post) {
        for account in self.all.read().iter() {
            account.with(|books, table| books.borrower.revoke(span, table, post));
        }
    }
}

impl Account {
    pub fn with<T>(&self, work: impl FnOnce(&mut Books, &mut Table) -> T) -> T {
        work(&mut self.books.lock(), &mut Table(self.table.lock()))
    }

    pub fn receive(&self, lines: &LentLines, records: &[Record], post: &mut Post) {
        let waiter = self.with(|Books { borrower, waiter }, table| {
            records.iter().for_each(|record| borrower.receive(record, table, post));
            waiter.take_if(|_| borrower.is_answered())
        });
        waiter.inspect(|&ticket| lines.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Ack)));
        let lent = records.iter().filter(|it| matches!(it.body, Body::Lent(_)));
        lines.parts.stats.lines_lent.add(lent.count() as u32);
    }
}

impl Copies for Table<'_> {
    fn put(&mut self, line: Line, access: Access, bytes: &Bytes) {
        self.0.put(line.addr(), access, bytes);
    }

    fn take(&mut self, line: Line) -> Bytes {
        self.0.take(line.addr())
    }
}
