//! One guest thread, on the host thread that runs it while it is on this node.
//!
//! The thread can be stopped or moved only at the top of [`Guest::run`], where it is nothing but
//! its registers and its [`Thread`]. Every wait that could be long gives up when it is wanted there.
//!
//! A trap is either a [`fault`], which policy may widen by looking [`ahead`], or one of the [`calls`].

mod ahead;
mod calls;
mod fault;
mod hosts;
mod profile;
mod wait;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use calls::fork::UndoLog;
use fault::Miss;
use fault::grip::Grip;
use fault::stall::Stall;
use hosts::HostThread;
pub use hosts::SpareHosts;
use profile::Profile;
use tessellate_linux::calls::Caller;
use tessellate_linux::{Flow, Machine, Program, Thread};
use tessellate_policy::{Latency, ReadAhead, Walks};
use tessellate_sys::{self as sys, Deadline, Trap, Vcpu};
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Addr, NodeId, Page, Tid};
use tessellate_wire::{ThreadImage, ToLauncher};
use wait::Patience;

use crate::mailbox::Mailbox;
use crate::network::peer::Peer;
use crate::node::Node;
use crate::threads::{Activity, ThreadHandle};
use crate::tracing;

struct Guest {
    node: &'static Node,
    /// Names the thread to the origin when the worker calls on its own account.
    caller: Caller,
    lease_end: Deadline,
    profile: Option<Profile>,
    vcpu: Vcpu,
    mailbox: Mailbox<'static>,
    attention: Arc<ThreadHandle>,
    cpu_time_elsewhere: Duration,
    moves: u64,
    read_ahead: ReadAhead,
    walks: Walks,
    /// The page and instruction of the last fault, if it was served as a load.
    last_load: Option<(Page, Addr)>,
    last_fault: Addr,
    grip: Option<Grip>,
    /// Since its last wake, the thread has waited for a page while a hot lock was taken.
    stalled_with_lock: bool,
    /// How long this thread's faults have lately taken.
    latency: Latency,
    /// Whether the fault being served is part of a loop that only waits for another node's store.
    is_spinning: bool,
    stall: Stall,
    /// The last thread that this one made over a line, which the launcher takes to start here, and
    /// how many pokes the node had missed before that.
    announced: Cell<Option<(Tid, u64)>>,
    /// Present while this thread stands in for a forked child.
    undo: Option<UndoLog>,
}

/// Loads the program, and runs its first thread.
pub fn launch(node: &'static Node, program: Program) {
    node.threads.expect(false);
    node.spawn("guest", move || {
        let caller = Caller { process: program.pid, thread: program.pid };
        let mut guest = Guest::new(node, HostThread::new(node), caller, false, 0);
        let thread = Thread::launch(&program, &mut guest);
        guest.run(thread);
    });
}

/// Runs a thread that a node has sent: a new one, or one that is migrating.
pub fn receive(node: &'static Node, image: ThreadImage) {
    node.threads.expect(true);
    node.stats.migrations.add(u32::from(image.moves > 0));
    // They come while its host thread wakes. A stop waits for the thread, and then for its
    // transfers, so they cannot cross a cut.
    node.fetch_stack_and_tls(&image.thread.registers);
    hosts::lodge(node, image);
}

/// Runs a thread from a checkpoint.
pub fn restore(node: &'static Node, image: ThreadImage) {
    node.threads.expect(false);
    hosts::lodge(node, image);
}

impl Guest {
    fn new(
        node: &'static Node,
        host: HostThread,
        caller: Caller,
        placed_by_hand: bool,
        moves: u64,
    ) -> Guest {
        let HostThread { mut vcpu, lease_end } = host;
        if node.plan.shortcuts.direct_calls {
            vcpu.allow_direct_calls();
        }
        let mailbox = node.mailboxes.open_for_guest();
        let activity = Activity::new(mailbox.dozing(), placed_by_hand, moves);
        Guest {
            node,
            caller,
            lease_end,
            attention: node.threads.join(caller.thread, vcpu.kicker(), activity),
            profile: Profile::start(node),
            vcpu,
            mailbox,
            cpu_time_elsewhere: Duration::ZERO,
            moves,
            read_ahead: ReadAhead::default(),
            walks: Walks::default(),
            last_load: None,
            last_fault: Addr::NULL,
            grip: None,
            stalled_with_lock: false,
            latency: Latency::default(),
            is_spinning: false,
            stall: Stall::default(),
            announced: Cell::new(None),
            undo: None,
        }
    }

    /// Returns when the thread has left this node.
    fn carry_on(node: &'static Node, host: HostThread, image: ThreadImage) -> HostThread {
        let ThreadImage { thread, vector_state, cpu_time, moves, placed_by_hand } = image;
        let mut guest = Guest::new(node, host, thread.caller(), placed_by_hand, moves);
        guest.cpu_time_elsewhere = cpu_time;
        if guest.vcpu.set_vector_state(&vector_state).is_err() {
            node.fail(format!("{} uses registers that this node's CPU lacks", thread.tid));
        }
        guest.run(thread);
        HostThread { vcpu: guest.vcpu, lease_end: guest.lease_end }
    }

    fn tid(&self) -> Tid {
        self.caller.thread
    }

    fn run(&mut self, mut thread: Thread) {
        let node = self.node;
        if node.threads.must_report(self.tid()) {
            node.tell_launcher(&ToLauncher::Arrived { thread: self.tid(), moves: self.moves });
        }
        self.check_lease();
        trace::emit(|| Event::Arrival { thread: self.tid() });
        loop {
            if self.attention.must_stop() {
                node.threads.park(node, &self.attention, self.capture(thread.clone()));
            }
            // A forked child's undo log cannot move, so it ignores the request.
            if let Some(to) = self.attention.take_destination()
                && self.undo.is_none()
            {
                return self.depart(thread, to);
            }
            let flow = match self.attention.is_poked() {
                true => thread.on_poke(self),
                false => self.run_until_trap(&mut thread),
            };
            if flow == Flow::Exit {
                self.book_cpu_time();
                node.threads.leave(node, self.tid());
                return;
            }
        }
    }

    fn run_until_trap(&mut self, thread: &mut Thread) -> Flow {
        let let_go = thread.registers;
        let trap = match self.stall.is_stuck() {
            true => self.force_one_instruction(&mut thread.registers),
            false => self.vcpu.run(&mut thread.registers),
        };
        self.attention.activity.wait_state.on_trap(&thread.registers);
        let _span = tracing::trap(self.node, self.tid(), &thread.registers, &trap);
        match trap {
            Trap::Syscall => thread.on_syscall(self),
            Trap::Exception(exception) => thread.on_exception(self, exception),
            Trap::Kicked => {
                self.on_interruption(&let_go, &thread.registers);
                self.check_lease();
                Flow::Resume
            }
            Trap::Stepped => Flow::Resume,
            Trap::Fault(fault) => match self.on_fault(&thread.registers, fault) {
                Ok(()) => {
                    self.stall.on_fault(&thread.registers, fault);
                    Flow::Resume
                }
                // The instruction had no effect, and faults again wherever it next runs.
                Err(Miss::Interrupted) => Flow::Resume,
                Err(Miss::Refused(refusal)) => thread.on_exception(self, refusal.exception(fault)),
            },
        }
    }

    fn capture(&self, thread: Thread) -> ThreadImage {
        let (vector_state, cpu_time) = (self.vcpu.vector_state(), self.thread_cpu_time());
        let placed_by_hand = self.attention.activity.placed_by_hand.load(SeqCst);
        ThreadImage { thread, vector_state, cpu_time, moves: self.moves, placed_by_hand }
    }

    fn depart(&mut self, thread: Thread, to: NodeId) {
        trace::emit(|| Event::Departure { thread: self.tid(), to });
        self.moves += 1;
        let image = Box::new(self.capture(thread));
        self.node.threads.note_sent(to);
        self.node.threads.leave(self.node, self.tid());
        self.node.tell(to, Peer::Thread(image));
    }

    /// Stalls while the node has no lease, and arranges to be kicked when this one ends at the latest.
    fn check_lease(&self) {
        let end = self.node.lease.await_valid();
        self.lease_end.set(self.next_look().map_or(end, |soon| end.min(sys::uptime() + soon)));
    }
}
