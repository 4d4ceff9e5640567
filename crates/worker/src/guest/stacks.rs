//! Keeping round trips off the path of a thread that makes and joins a team.
//!
//! The C library maps a stack for each thread, and keeps its descriptor at the top. The maker fills
//! that in, reads it again to join the thread, and then unmaps the stack. All of this only moves
//! pages and rights early, so a wrong guess costs nothing but time.

use tessellate_linux::Machine;
use tessellate_policy::Urgency;
use tessellate_protocol::coherence::Goal;
use tessellate_protocol::mapping::authorities;
use tessellate_types::{Addr, Extent, NodeId, PAGE_SIZE, Page, Registers, Span};

use super::{Guest, Services};
use crate::messages::Peer;

/// How far below the top of a stack the thread pointer may be.
const LARGEST_DESCRIPTOR: u64 = 2 * PAGE_SIZE;
/// How far below its stack pointer an exiting thread may leave pages.
const KEPT_AT_EXIT: u64 = 8 * PAGE_SIZE;
/// As many threads as can be made in the longest likely round trip.
const MOST_AHEAD: usize = 256;
/// A thread that has made no more is probably starting a pipeline.
const FEW_THREADS: usize = 4;

/// The thread's stack, if that is a mapping of its own.
fn stack_of(services: &Services, registers: &Registers) -> Option<Span> {
    let plan = &services.link.plan;
    let stack = services.faults.memory.cached_mappings.region(Addr(registers.fs_base))?.span;
    let is_own = (stack.start.0..registers.fs_base).contains(&registers.rsp)
        && stack.end.0 - registers.fs_base <= LARGEST_DESCRIPTOR;
    (is_own && plan.nodes > 1 && plan.shortcuts.read_ahead).then_some(stack)
}

/// What one thread has done for the threads that it will make.
#[derive(Default)]
pub struct NextStacks {
    made: usize,
    /// The top pages that it has asked for, in the order in which they should be used.
    claimed: Vec<Page>,
}

impl NextStacks {
    /// A new thread with these registers is about to be sent to `to`.
    pub fn on_spawn(&mut self, services: &Services, registers: &Registers, to: NodeId) {
        let Some(stack) = stack_of(services, registers) else { return };
        let parts = &services.faults;
        if to != services.link.id {
            parts.mappings.send_rights(stack.start, to);
        }
        self.made += 1;
        let used = self.claimed.iter().position(|page| page.span().end == stack.end);
        let has_plenty = used.is_some_and(|used| used < self.claimed.len() / 2);
        if self.made <= FEW_THREADS || has_plenty || parts.directory.is_here() {
            return;
        }
        // A first touch would wait for the page's home. Below each stack is a guard page.
        let count = if used.is_some() { MOST_AHEAD.min(4 * self.claimed.len()) } else { 8 };
        let rooms = parts.mappings.authority.lock().next_rooms(stack.len() + PAGE_SIZE, count);
        self.claimed = rooms.iter().map(|room| (room.end - 1).page()).collect();
        parts.memory.with_actions(|actions| {
            for page in &self.claimed {
                parts.memory.prefetch_with(actions, page.extent(), Goal::Write, page.as_set());
            }
        });
    }
}

/// The thread has exited. The node that mapped its stack gets the descriptor, and will have no other
/// node's rights to revoke.
pub(super) fn hand_back(guest: &Guest, registers: &Registers) {
    let Guest { link, services, mailbox, mappings, moves, .. } = guest;
    services.placer.meter.iter().for_each(|meter| meter.on_exit(guest.thread_cpu_time()));
    let Some(stack) = stack_of(services, registers) else { return };
    let (maker, top) = (authorities(stack, link.plan.nodes)[0], Addr(registers.fs_base).page());
    if maker != link.id {
        let pages = vec![(top.extent(), top.as_set())];
        link.tell(maker, Peer::Offer { asker: mailbox.asker(), pages, urgency: Urgency::Calm });
    } else if *moves > 0 {
        // A gathered job waits for its discards. The C library has discarded the rest already.
        let used = Span { start: Addr(registers.rsp) - KEPT_AT_EXIT, ..stack }.page_aligned();
        for extent in Extent::covering(used.intersect(stack)) {
            services.faults.memory.prefetch(extent, Goal::Write, extent.pages_in(stack));
        }
    } else {
        return;
    }
    mappings.leave_rights_to(maker, stack);
}
