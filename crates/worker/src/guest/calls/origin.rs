//! Getting a call answered: from a file on loan, over a line, or through the mesh.

use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, ProcessCall, Reply};
use tessellate_net::Line;
use tessellate_protocol::loan::Attempt;
use tessellate_sys::idle;
use tessellate_types::{Addr, NodeId};
use tessellate_wire::{CallId, ToLauncher};

use crate::guest::{Guest, Patience};
use crate::mailbox::{Mail, unpack};

/// A cancellation goes through the mesh, and is ignored if it gets there before its call.
const CANCEL_AGAIN: Duration = Duration::from_millis(5);

type Answer = Result<Reply, Interrupted>;

impl Guest {
    pub fn call_origin(&self, caller: Caller, call: Call, patience: Patience) -> Answer {
        let _shown = self.attention.show(Doing::Call, Addr::NULL);
        // Node 0 is where threads are gathered, so its calls take no longer than they must.
        let stall = || (self.node.id != NodeId(0)).then(|| self.attention.activity.stall());
        while let Call::File(call) = &call {
            match self.node.try_on_loan(caller, call) {
                Attempt::Served(reply) => {
                    self.node.stats.calls_on_loan.add(1);
                    return Ok(Reply::File(reply));
                }
                Attempt::Wait => {
                    let _stalled = stall();
                    self.mailbox.doze(None);
                }
                Attempt::Forward => break,
            }
        }
        let _stalled = stall();
        self.node.stats.origin_calls.add(1);
        let id = CallId(self.mailbox.ticket().0);
        if let Some(mut line) = self.node.lines.take() {
            let makes_thread = matches!(call, Call::Process(ProcessCall::NewThread));
            let missed_pokes = makes_thread.then(|| self.node.threads.missed_pokes());
            line.send(&(id, caller, call));
            if let Some(answer) = self.await_answer(&mut line, id, patience) {
                self.node.lines.put_back(line);
                self.node.stats.calls_on_lines.add(1);
                if let Some(tid) = answer.as_ref().ok().and_then(Reply::new_thread) {
                    self.announced.set(missed_pokes.map(|missed| (tid, missed)));
                }
                return answer;
            }
            // The launcher has gone or the epoch is over, and nothing will come by mail either.
        } else {
            self.node.tell_launcher(&ToLauncher::Call(id, caller, call));
        }
        let mail = self.wait(patience).unwrap_or_else(|Interrupted| {
            self.node.tell_launcher(&ToLauncher::Cancel(id));
            self.mailbox.wait()
        });
        unpack!(mail, Mail::Origin(reply) => reply)
    }

    fn await_answer(&self, line: &mut Line, id: CallId, patience: Patience) -> Option<Answer> {
        idle::poll(&mut || line.has_message());
        while !line.has_message() {
            let sleep = || {
                let is_wanted = patience == Patience::UntilWanted && self.attention.is_wanted();
                if is_wanted {
                    self.node.tell_launcher(&ToLauncher::Cancel(id));
                }
                self.mailbox.doze_elsewhere(|| line.sleep(is_wanted.then_some(CANCEL_AGAIN)))
            };
            self.attention.with_knock(line.knock(), sleep).ok()?;
        }
        line.receive().ok()
    }
}
