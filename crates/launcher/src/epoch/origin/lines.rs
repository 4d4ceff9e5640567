//! Serving the calls of a node on this machine, each on the thread of the line that brought it.

use std::sync::{Arc, Weak};

use tessellate_linux::calls::Reply;
use tessellate_net::{Line, Switchboard};
use tessellate_origin::CallKey;
use tessellate_sys::idle;
use tessellate_types::NodeId;
use tessellate_wire::{CallId, ToWorker};

use crate::live::LiveEpoch;

/// Threads are gathered there. Other local nodes stand in for other machines, so they get none.
const NEAR_NODE: NodeId = NodeId(0);

/// If that fails, calls come through the mesh.
pub fn take_lines(job: &Arc<LiveEpoch>) -> Option<Switchboard> {
    // Weak, since a worker that is paused can keep its lines open beyond the epoch.
    let weak = Arc::downgrade(job);
    job.mesh.take_lines(NEAR_NODE, move |mut line| while serve(&weak, &mut line).is_some() {}).ok()
}

fn serve(job: &Weak<LiveEpoch>, line: &mut Line) -> Option<()> {
    idle::poll(&mut || line.has_message());
    while !line.has_message() {
        line.sleep(None).ok()?;
    }
    let (CallId(id), caller, call) = line.receive(std::thread::sleep).ok()?;
    let job = job.upgrade()?;
    // We may have been paused, and replaced, since the call was made.
    job.keeper.await_lease();
    let answer = job.origin().serve(CallKey(NEAR_NODE, id), caller, call);
    // If it starts elsewhere it says so. Word from here would hold up the creator's next call.
    if let Some(thread) = answer.as_ref().ok().and_then(Reply::new_thread) {
        job.on_arrival(NEAR_NODE, thread, 0);
    }
    if line.send(&Some(&answer)).is_err() {
        job.tell(NEAR_NODE, ToWorker::Reply(CallId(id), answer));
        line.send(&None::<()>).ok()?;
    }
    Some(())
}
