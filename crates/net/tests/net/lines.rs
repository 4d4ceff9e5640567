use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use tessellate_net::{Handler, HungUp, Lane, Line, Loss, MAX_MESSAGE_BYTES, monotonic_now};
use tessellate_types::{JobTime, NodeId};

use crate::cluster::Setup;
use crate::mesh::body;

/// Takes each message only when the test lets it.
struct Dawdler(Option<Mutex<Receiver<()>>>);

impl Handler for Dawdler {
    fn on_message(&self, _: NodeId, _: &[u8]) {
        let _ = self.0.as_ref().map(|leave| leave.lock().recv());
    }

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

fn next<T: DeserializeOwned>(line: &mut Line) -> Result<T, HungUp> {
    while !line.has_message() {
        line.sleep(None)?;
    }
    line.receive(std::thread::sleep)
}

fn echo(mut line: Line) {
    while let Ok(bytes) = next::<ByteBuf>(&mut line) {
        line.send(&bytes).unwrap();
    }
}

/// One test, since every [`Setup`] has the same job and epoch, and so the same address.
#[test]
fn a_line_keeps_order_and_time_and_ends_with_its_mesh() {
    let (leave, leaves) = channel();
    let mut leaves = Some(Mutex::new(leaves));
    let far_ahead = |node: NodeId| JobTime(monotonic_now().0 + (u64::from(node.0 ^ 1) << 50));
    let (_, meshes) = Setup { clock: far_ahead, ..Setup::of(2) }
        .start(|mesh| Dawdler(leaves.take_if(|_| mesh.id() == NodeId::LAUNCHER)));
    let [near, other, launcher] = &meshes[..] else { unreachable!() };
    let switchboard = launcher.take_lines(NodeId(0), echo).unwrap();
    assert!(other.open_line().is_err());

    let (mut line, sent_at) = (near.open_line().unwrap(), near.now());
    assert!(line.send(&ByteBuf::from(vec![0; MAX_MESSAGE_BYTES])).is_err());
    for number in 0..2000 {
        let bytes = ByteBuf::from(body(number));
        line.send(&bytes).unwrap();
        assert!(next::<ByteBuf>(&mut line).unwrap() == bytes);
    }
    assert!(launcher.now() >= sent_at);

    near.send(NodeId::LAUNCHER, Lane::Urgent, &());
    line.send(&ByteBuf::new()).unwrap();
    line.knock().knock();
    line.sleep(None).unwrap();
    thread::sleep(Duration::from_millis(100));
    assert!(!line.has_message(), "it overtook a message on the mesh");
    leave.send(()).unwrap();
    next::<ByteBuf>(&mut line).unwrap();

    drop(switchboard);
    assert!(near.open_line().is_err());
    launcher.close();
    line.send(&ByteBuf::new()).unwrap();
    assert!(next::<ByteBuf>(&mut line).is_err(), "a closed mesh took a message");
}
