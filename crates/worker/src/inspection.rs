//! Answers the launcher's [`Inquiry`], on a thread of its own if that takes waiting.

use std::rc::Rc;
use std::thread;
use std::time::Duration;

use tessellate_linux::calls::Caller;
use tessellate_net::Class;
use tessellate_protocol::coherence::Goal;
use tessellate_types::{NodeId, Span, Tid, USER_SPACE};
use tessellate_wire::ToLauncher;
use tessellate_wire::inspection::{Bytes, Finding, Inquiry};

use crate::faults::{Faults, Parts, read_touched_pages};
use crate::mailbox::Mailboxes;
use crate::mappings::MappingClient;
use crate::threads::remains;

/// For a thread whose call cannot be interrupted.
const STOP_PATIENCE: Duration = Duration::from_secs(2);
/// While a checkpoint or a fork has the threads stopped.
const POLL: Duration = Duration::from_millis(10);
const NOBODY: Caller = Caller { process: Tid(0), thread: Tid(0) };
/// One extent is fetched ahead for so many of the node's frames.
const BUDGET_PER_EXTENT: u64 = 4096;

pub struct Inspector {
    pub parts: Parts,
    pub mailboxes: &'static Mailboxes,
}

impl Inspector {
    pub fn on_inquiry(&'static self, inquiry: Inquiry) {
        let (link, threads) = (self.parts.link, self.parts.origin.threads);
        if let Inquiry::Portraits(wanted) = inquiry {
            return remains::ask_for_portraits(threads, &wanted);
        }
        // With no thread to spare the launcher gets no answer, which is better than a halt.
        let _ = tessellate_sys::thread::try_start("inspector", move || {
            let finding = ToLauncher::Finding(self.find(inquiry));
            link.mesh.send(NodeId::LAUNCHER, Class::File.lane(), &finding);
        });
    }

    fn find(&'static self, inquiry: Inquiry) -> Finding {
        let (parts, mailbox) = (&self.parts, Rc::new(self.mailboxes.open()));
        let threads = parts.origin.threads;
        match inquiry {
            Inquiry::Portraits(_) => unreachable!("threads draw their own"),
            Inquiry::Regions => loop {
                let list =
                    || MappingClient::new(parts.mappings, mailbox.clone()).list_regions(USER_SPACE);
                let has_ended = threads.remains.lock().are_taken;
                match if has_ended { Some(list()) } else { threads.unless_stopping(list) } {
                    Some(regions) => return Finding::Regions(regions),
                    None => thread::sleep(POLL),
                }
            },
            Inquiry::Remains => {
                let (states, crash) = remains::take(threads, STOP_PATIENCE);
                // A checkpoint may have been begun, which nobody will end.
                parts.memory.refuse_offers(false);
                Finding::Remains(states, crash)
            }
            Inquiry::Touched(span) => {
                let mut extents = parts.discarder.maybe_touched(&mailbox, &[span]);
                extents.sort_unstable();
                let runs = extents.chunk_by(|low, high| low.span().end >= high.span().start);
                let whole = |run: &[tessellate_types::Extent]| Span {
                    start: run[0].span().start,
                    end: run[run.len() - 1].span().end,
                };
                Finding::Touched(runs.map(|run| whole(run).intersect(span)).collect())
            }
            Inquiry::Pages(pieces) => {
                Finding::Pages(self.read(&mut Faults::new(parts, mailbox, NOBODY), &pieces))
            }
        }
    }

    /// They come here as copies, which are the first to go when the node is full.
    fn read(&self, faults: &mut Faults, pieces: &[Span]) -> Vec<Bytes> {
        let (memory, mut runs) = (self.parts.memory, Vec::new());
        let at_once = (memory.frames.marks.budget / BUDGET_PER_EXTENT).max(1);
        for batch in pieces.chunks(at_once as usize) {
            for &piece in &batch[1..] {
                let extent = piece.start.page().extent();
                memory.prefetch(extent, Goal::Read, extent.pages_in(piece));
            }
            runs.extend(batch.iter().flat_map(|&it| read_touched_pages(faults, it)).flatten());
        }
        runs.into_iter().map(|(start, bytes)| Bytes { start, bytes }).collect()
    }
}
