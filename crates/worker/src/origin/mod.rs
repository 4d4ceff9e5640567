//! Getting a call answered by the origin: from a file on [loan](loans) or a deal for [`births`], over
//! one of the [`lines`], or through the mesh.

mod births;
mod lines;
mod loans;
mod located;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

pub use births::Births;
use births::Suspension;
pub use lines::Lines;
pub use loans::{HeldLoans, Loans};
use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, FileReply, Located, ProcessCall, ProcessReply, Reply};
use tessellate_protocol::loan::Attempt;
use tessellate_types::{Addr, NodeId, Tid};
use tessellate_wire::{CallId, ToLauncher};

use crate::cores::Wake;
use crate::link::Link;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::messages::unpack;
use crate::stats::Stats;
use crate::threads::ThreadTable;

/// Smaller replies cross a link in about a millisecond.
const LEAST_BULK_BYTES: usize = 128 << 10;
/// How far the launcher's list of threads may lag.
const REPORT_DELAY: Duration = Duration::from_millis(10);

/// What all of the node's threads call through.
pub struct Origin {
    pub link: &'static Link,
    pub stats: &'static Stats,
    pub threads: &'static ThreadTable,
    pub loans: Loans,
    pub lines: Lines,
    pub births: Births,
}

/// For node 0, whose threads may make no call for hours.
pub fn report_births(origin: &'static Origin, mailbox: Mailbox) {
    let mut client = OriginClient::new(origin, mailbox.into());
    loop {
        origin.births.await_news();
        std::thread::sleep(REPORT_DELAY);
        origin.threads.unless_stopping(|| client.report());
    }
}

/// One thread's way to the origin.
pub struct OriginClient {
    origin: &'static Origin,
    mailbox: Rc<Mailbox>,
    /// The last thread that this one made over a line or under a deal, which the launcher takes to start here, and
    /// how many pokes the node had missed before that.
    announced: Option<(Tid, u64)>,
    /// A large reply has come over the network since this was last cleared.
    pub has_read_in_bulk: bool,
}

impl OriginClient {
    pub fn new(origin: &'static Origin, mailbox: Rc<Mailbox>) -> OriginClient {
        OriginClient { origin, mailbox, announced: None, has_read_in_bulk: false }
    }

    pub fn call(&mut self, caller: Caller, call: Call) -> Reply {
        let answer = self.call_with(caller, call, Patience::UntilDone);
        self.insist(answer)
    }

    /// Only an origin that has retired interrupts a call unasked. This worker is about to be ended.
    fn insist(&self, answer: Result<Reply, Interrupted>) -> Reply {
        answer.unwrap_or_else(|Interrupted| {
            loop {
                let _ = self.mailbox.sleep(Patience::UntilDone, None);
            }
        })
    }

    pub fn call_with(
        &mut self,
        caller: Caller,
        call: Call,
        patience: Patience,
    ) -> Result<Reply, Interrupted> {
        let _suspension = match &call {
            Call::Process(call) => match self.under_deal(caller, call) {
                Some(reply) => return Ok(Reply::Process(reply)),
                None => self.origin.births.suspend_for(caller, call),
            },
            _ => None,
        };
        let status = self.mailbox.status.clone();
        let _shown = status.show(Doing::Call, Addr::NULL);
        if let Some(reply) = self.on_loan(caller, &call) {
            self.origin.stats.calls_on_loan.add(1);
            return Ok(Reply::File(reply));
        }
        self.report();
        self.forward(caller, call, patience)
    }

    /// The origin knows of every thread, and goes on doing so while the result is kept.
    pub fn suspend_deals(&mut self) -> Suspension<'static> {
        let suspension = self.origin.births.suspend();
        self.report();
        suspension
    }

    /// The same, for a thread that is about to leave the node.
    pub fn on_departure(&mut self, tid: Tid) -> Suspension<'static> {
        let suspension = self.suspend_deals();
        self.origin.births.note_departure(tid);
        suspension
    }

    fn report(&mut self) {
        self.origin.births.report(|main, call| {
            let answer = self.forward(main, Call::Process(call), Patience::UntilDone);
            self.insist(answer);
        });
    }

    fn under_deal(&mut self, caller: Caller, call: &ProcessCall) -> Option<ProcessReply> {
        let Origin { link, threads, births, .. } = self.origin;
        let missed_pokes = matches!(call, ProcessCall::NewThread).then(|| threads.missed_pokes());
        let mut reply = births.answer(caller, call);
        if reply.is_none() && missed_pokes.is_some() && link.id == NodeId(0) {
            let ask = births.ask(|| threads.all().iter().map(|it| it.0).collect())?;
            let deal = unpack!(self.call(caller, Call::Process(ask)), Reply::Process(it) => it);
            births.on_deal(deal.try_into().ok());
            reply = births.answer(caller, call);
        }
        if let Some(ProcessReply::NewThread(new)) = &reply {
            self.announced = missed_pokes.map(|missed| (new.tid, missed));
        }
        reply
    }

    /// Node 0 is where threads are gathered, so its calls take no longer than they must.
    fn is_far(&self) -> bool {
        self.origin.link.id != NodeId(0)
    }

    fn on_loan(&self, caller: Caller, call: &Call) -> Option<FileReply> {
        let (Call::File(call), Origin { stats, loans, .. }) = (call, self.origin) else {
            return None;
        };
        if let Some(bytes) = loans.read_in_place(&self.mailbox, caller, call) {
            stats.input_bytes_read_directly.add(bytes.len() as u32);
            return Some(FileReply::Data { bytes: bytes.into(), more: false });
        }
        loop {
            match loans.try_on_loan(&self.mailbox, caller, call) {
                Attempt::Served(reply) => return Some(reply),
                Attempt::Wait => {
                    let _stalled = self.is_far().then(|| self.mailbox.status.stall());
                    self.mailbox.wait();
                }
                Attempt::Forward => return None,
            }
        }
    }

    fn forward(
        &mut self,
        caller: Caller,
        call: Call,
        patience: Patience,
    ) -> Result<Reply, Interrupted> {
        let Origin { link, stats, threads, lines, .. } = self.origin;
        let _stalled = self.is_far().then(|| self.mailbox.status.stall());
        stats.origin_calls.add(1);
        let id = CallId(self.mailbox.ticket().0);
        let cancel = || link.tell_launcher(&ToLauncher::Cancel(id));
        let makes_thread = matches!(call, Call::Process(ProcessCall::NewThread));
        let missed_pokes = makes_thread.then(|| threads.missed_pokes());
        if self.mailbox.is_guests()
            && let Some(mut line) = lines.send(&(id, caller, &call))
        {
            let pause = |time| self.mailbox.admission().sleep(Wake::Reply, Some(time));
            if self.mailbox.wait_on_line(&line, patience, cancel).is_some()
                && let Ok(answer) = line.receive::<Option<Result<Reply, Interrupted>>>(pause)
            {
                lines.put_back(line);
                if let Some(answer) = answer {
                    stats.calls_on_lines.add(1);
                    if let Some(tid) = answer.as_ref().ok().and_then(Reply::new_thread) {
                        self.announced = missed_pokes.map(|missed| (tid, missed));
                    }
                    return answer;
                }
            }
            // The answer is too large for the line, and comes by mail. Or the epoch is over, and none will.
        } else {
            link.tell_launcher(&ToLauncher::Call(id, caller, call));
        }
        let mail = self.mailbox.wait_with(patience).unwrap_or_else(|Interrupted| {
            cancel();
            self.mailbox.wait()
        });
        let reply = unpack!(mail, Mail::Origin(reply) => reply);
        if let Ok(Reply::File(FileReply::Data { bytes, .. })) = &reply {
            self.has_read_in_bulk |= bytes.len() >= LEAST_BULK_BYTES;
        }
        reply
    }

    pub fn read_located(&self, located: &Located, range: Range<u64>) -> Option<Vec<u8>> {
        let _shown = self.mailbox.status.show(Doing::Call, Addr::NULL);
        let read = || located::read_located(located, range);
        let bytes = self.mailbox.admission().without_core(Wake::Reply, read)?;
        self.origin.stats.input_bytes_read_directly.add(bytes.len() as u32);
        Some(bytes)
    }

    /// A thread that this one has made is about to be sent to `to`.
    pub fn on_spawn(&mut self, tid: Tid, to: NodeId) {
        match to == self.origin.link.id {
            true => self.origin.births.note_made_here(tid),
            false => drop(self.suspend_deals()),
        }
        if let Some((announced, missed_pokes)) = self.announced.take()
            && (announced, to) == (tid, self.origin.link.id)
        {
            self.origin.threads.note_announced(tid, missed_pokes);
        }
    }
}
