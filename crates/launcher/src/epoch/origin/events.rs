//! An epoch, as its origin sees it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::anyhow;
use tessellate_net::Mesh;
use tessellate_origin::Events;
use tessellate_rollback::Observer;
use tessellate_sys::child::Sent;
use tessellate_types::{JobTime, NodeId, Tid};
use tessellate_wire::ToWorker;

use crate::board::Board;
use crate::live::{Event, LiveEpoch};
use crate::record::Keeper;
use crate::signals;

pub struct OriginEvents {
    /// Weak, since the job owns the origin, and both must go when their epoch does.
    job: Weak<LiveEpoch>,
    board: Weak<Board>,
    mesh: Mesh,
    keeper: Arc<Keeper>,
}

impl OriginEvents {
    pub fn new(job: &Arc<LiveEpoch>, board: &Arc<Board>) -> Box<OriginEvents> {
        let board = Arc::downgrade(board);
        Box::new(OriginEvents {
            job: Arc::downgrade(job),
            board,
            mesh: job.mesh.clone(),
            keeper: job.keeper.clone(),
        })
    }

    fn with_job(&self, act: impl FnOnce(&LiveEpoch)) {
        self.job.upgrade().inspect(|job| act(job));
    }
}

impl Observer for OriginEvents {
    fn now(&self) -> JobTime {
        self.mesh.now()
    }

    fn warn(&self, text: &str) {
        self.with_job(|job| job.warn(text));
    }

    fn wants_checkpoint(&self) {
        self.with_job(|job| {
            job.wants_checkpoint.store(true, Ordering::Relaxed);
            job.nudge();
        });
    }

    fn lease_left(&self) -> Duration {
        self.keeper.lease_left().unwrap_or_default()
    }

    fn halt(&self, why: &str) {
        self.with_job(|job| job.halt(anyhow!("{why}")));
    }
}

impl Events for OriginEvents {
    fn poke(&self, thread: Tid) {
        self.with_job(|job| {
            let node = job.roster.lock().node_of(thread);
            node.inspect(|&node| job.tell(node, ToWorker::Poke(thread)));
        });
    }

    fn thread_started(&self, thread: Tid) {
        self.with_job(|job| job.roster.lock().arrived(thread, NodeId(0), 0));
    }

    fn thread_exited(&self, thread: Tid) {
        self.with_job(|job| job.roster.lock().exited(thread));
    }

    fn finished(&self, status: u8) {
        self.with_job(|job| job.report(Event::Ended(*job.exit_status.get_or_init(|| status))));
    }

    fn await_signals(&self) {
        signals::catch_up();
    }

    fn child_signalled(&self, child: Tid, sent: Sent) {
        self.board
            .upgrade()
            .into_iter()
            .for_each(|board| signals::pass_to_child(board, child, sent));
    }
}
