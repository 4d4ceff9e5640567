//! Waiting for mail, without keeping a checkpoint, a move or a signal waiting too.

use tessellate_linux::Interrupted;
use tessellate_sys as sys;
use tessellate_types::JobTime;

use super::Guest;
use crate::mailbox::Mail;

/// Whether a wait ends early when the thread is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    UntilWanted,
    UntilDone,
}

impl Guest {
    /// The next mail, or `None` at the deadline.
    ///
    /// As on Linux, a deadline that has only just passed is still worth a sleep.
    pub fn receive(
        &self,
        patience: Patience,
        deadline: Option<JobTime>,
    ) -> Result<Option<Mail>, Interrupted> {
        let mut slack = sys::thread::TIMER_SLACK;
        loop {
            if let Some(mail) = self.mailbox.take() {
                return Ok(Some(mail));
            }
            let (now, slack) = (self.node.now(), std::mem::take(&mut slack));
            if deadline.is_some_and(|deadline| deadline + slack <= now) {
                return Ok(None);
            }
            if patience == Patience::UntilWanted && self.attention.is_wanted() {
                return Err(Interrupted);
            }
            self.mailbox.doze(deadline.map(|deadline| deadline.since(now)));
        }
    }

    pub fn wait(&self, patience: Patience) -> Result<Mail, Interrupted> {
        self.mailbox.linger();
        self.receive(patience, None).map(|mail| mail.expect("there was no deadline"))
    }

    pub fn sleep(&self, patience: Patience, deadline: Option<JobTime>) -> Result<(), Interrupted> {
        // Nobody knows this ticket, so no mail can come.
        self.mailbox.ticket();
        self.receive(patience, deadline).map(drop)
    }
}
