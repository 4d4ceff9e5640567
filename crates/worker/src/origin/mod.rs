//! Getting a call answered by the origin: from a file on [loan](loans), over one of the [`lines`], or
//! through the mesh.

mod lines;
mod loans;
mod located;

use std::ops::Range;
use std::rc::Rc;

pub use lines::Lines;
pub use loans::{HeldLoans, Loans};
use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, FileReply, Located, ProcessCall, Reply};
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

/// What all of the node's threads call through.
pub struct Origin {
    pub link: &'static Link,
    pub stats: &'static Stats,
    pub threads: &'static ThreadTable,
    pub loans: Loans,
    pub lines: Lines,
}

/// One thread's way to the origin.
pub struct OriginClient {
    origin: &'static Origin,
    mailbox: Rc<Mailbox>,
    /// The last thread that this one made over a line, which the launcher takes to start here, and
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
        // Only an origin that has retired interrupts a call unasked. This worker is about to be ended.
        self.call_with(caller, call, Patience::UntilDone).unwrap_or_else(|Interrupted| {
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
        let Origin { link, stats, threads, loans, lines } = self.origin;
        let _shown = self.mailbox.status.show(Doing::Call, Addr::NULL);
        // Node 0 is where threads are gathered, so its calls take no longer than they must.
        let stall = || (link.id != NodeId(0)).then(|| self.mailbox.status.stall());
        if let Call::File(call) = &call
            && let Some(bytes) = loans.read_in_place(&self.mailbox, caller, call)
        {
            stats.calls_on_loan.add(1);
            stats.input_bytes_read_directly.add(bytes.len() as u32);
            return Ok(Reply::File(FileReply::Data { bytes: bytes.into(), more: false }));
        }
        while let Call::File(call) = &call {
            match loans.try_on_loan(&self.mailbox, caller, call) {
                Attempt::Served(reply) => {
                    stats.calls_on_loan.add(1);
                    return Ok(Reply::File(reply));
                }
                Attempt::Wait => {
                    let _stalled = stall();
                    self.mailbox.wait();
                }
                Attempt::Forward => break,
            }
        }
        let _stalled = stall();
        stats.origin_calls.add(1);
        let id = CallId(self.mailbox.ticket().0);
        let cancel = || link.tell_launcher(&ToLauncher::Cancel(id));
        if self.mailbox.is_guests()
            && let Some(mut line) = lines.take()
        {
            let makes_thread = matches!(call, Call::Process(ProcessCall::NewThread));
            let missed_pokes = makes_thread.then(|| threads.missed_pokes());
            line.send(&(id, caller, call));
            let pause = |time| self.mailbox.admission().sleep(Wake::Reply, Some(time));
            if self.mailbox.wait_on_line(&line, patience, cancel).is_some()
                && let Ok(answer) = line.receive::<Result<Reply, Interrupted>>(pause)
            {
                lines.put_back(line);
                stats.calls_on_lines.add(1);
                if let Some(tid) = answer.as_ref().ok().and_then(Reply::new_thread) {
                    self.announced = missed_pokes.map(|missed| (tid, missed));
                }
                return answer;
            }
            // The launcher has gone or the epoch is over, and nothing will come by mail either.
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
        if let Some((announced, missed_pokes)) = self.announced.take()
            && (announced, to) == (tid, self.origin.link.id)
        {
            self.origin.threads.note_announced(tid, missed_pokes);
        }
    }
}
