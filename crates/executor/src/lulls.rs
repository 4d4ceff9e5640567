//! Holding threads back while a [producer](tessellate_policy::producer) gets ahead of them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Addr, JobTime};

use crate::link::Link;
use crate::mailbox::{Mailbox, Patience};
use crate::messages::Peer;

/// A lull may be called off.
const BETWEEN_LOOKS: Duration = Duration::from_millis(30);

pub struct Lulls {
    link: &'static Link,
    end: AtomicU64,
}

impl Lulls {
    pub fn new(link: &'static Link) -> Lulls {
        Lulls { link, end: AtomicU64::new(0) }
    }

    pub fn call_until(&self, end: JobTime) {
        trace::emit(|| Event::Note {
            text: "lull".into(),
            value: end.since(self.link.now()).as_millis() as u64,
        });
        self.link.all().for_each(|node| self.link.tell(node, Peer::Lull(end)));
    }

    pub fn on_called(&self, end: JobTime) {
        self.end.store(end.0, Relaxed);
    }

    pub fn sit_out(
        &self,
        mailbox: &Mailbox,
        is_exempt: impl Fn() -> bool,
    ) -> Result<(), Interrupted> {
        while let end = JobTime(self.end.load(Relaxed))
            && self.link.now() < end
            && !is_exempt()
        {
            let _stalled = mailbox.status.stall();
            let _shown = mailbox.status.show(Doing::Threads, Addr::NULL);
            mailbox.sleep(Patience::UntilWanted, Some(end.min(self.link.now() + BETWEEN_LOOKS)))?;
        }
        Ok(())
    }
}
