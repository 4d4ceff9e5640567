//! Fetching ahead of a thread that follows a table of pointers: see [`tessellate_policy::Walks`].

use tessellate_protocol::coherence::Goal;
use tessellate_protocol::mapping::{Request, authorities};
use tessellate_types::{Addr, Extent, Registers, Span};

use crate::guest::Guest;
use crate::network::peer::Peer;

impl Guest {
    /// If a fault on a page that is elsewhere is a step of a walk, returns the next steps.
    pub fn foresee_steps(&mut self, registers: &Registers, addr: Addr) -> Option<Vec<Span>> {
        let window = self.node.window;
        let peek = |at, into: &mut [u8]| window.try_read(at, into).is_ok();
        self.node.plan.shortcuts.follow_pointers.then_some(())?;
        self.walks.on_fault(registers, addr, peek)
    }

    /// The thread must not be waiting for any mail.
    pub fn fetch_steps(&self, steps: &[Span], goal: Goal) {
        for &step in steps {
            let fetch =
                |extent: Extent| !self.prefetch(extent, goal, extent.pages_in(step)).is_empty();
            // Whoever is first to ask for the pages sees to the rights.
            let is_first = Extent::covering(step).map(fetch).fold(false, |a, b| a | b);
            if is_first && self.node.cached_mappings.region(step.start).is_none() {
                self.send_for_rights(step.start);
            }
        }
    }

    /// Nobody waits for the answer, but the node caches it all the same.
    fn send_for_rights(&self, addr: Addr) {
        let asker = self.node.asker(self.mailbox.ticket());
        self.mailbox.ticket();
        for authority in authorities(Span::at(addr, 1), self.node.plan.nodes) {
            self.node.tell(authority, Peer::Mapping(asker, Request::Rights(addr)));
        }
    }
}
