//! A route that has a queue holds messages back, and its alarm is enough to send them.

use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use tessellate_net::{Handler, Lane, Loss, Mesh, decode};
use tessellate_types::NodeId;

use crate::cluster::Setup;

const PATIENCE: Duration = Duration::from_secs(120);

/// A number, and how long its handler takes. What follows it on the connection queues for that long.
type Letter = (u64, Duration);

struct Slow(Sender<u64>);

impl Handler for Slow {
    fn on_message(&self, _: NodeId, bytes: &[u8]) {
        let (number, time): Letter = decode(bytes).unwrap();
        thread::sleep(time);
        let _ = self.0.send(number);
    }

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

#[test]
fn held_messages_arrive_in_order_by_the_alarm_alone() {
    let (tell, arrivals) = mpsc::channel();
    let (_, meshes) = Setup::of(2).start(|_| Slow(tell.clone()));
    let ((ring, alarms), (count, rings)) = (mpsc::channel(), mpsc::channel());
    meshes[0].pace(move |time| _ = ring.send(time));
    let mesh = meshes[0].clone();
    thread::spawn(move || {
        for time in alarms {
            thread::sleep(time);
            mesh.send_queued();
            let _ = count.send(());
        }
    });

    let mut next = 0;
    let mut exchange = |from: &Mesh, to: u16, letters: u64, time: Duration| {
        for number in next..next + letters {
            from.send_at_pace(NodeId(to), Lane::Urgent, &(number, time));
        }
        (next..next + letters).for_each(|it| assert_eq!(arrivals.recv_timeout(PATIENCE), Ok(it)));
        next += letters;
    };
    // However busy the host is, the slow trips are in the end much longer than the quickest.
    let (mut rounds, mut rounds_held) = (0, 0);
    while rounds_held < 10 {
        rounds += 1;
        assert!(rounds < 400, "nothing was held");
        for time in [Duration::ZERO, Duration::from_millis(rounds)] {
            exchange(&meshes[0], 1, 1, time);
            exchange(&meshes[1], 0, 1, time);
        }
        exchange(&meshes[0], 1, 200, Duration::ZERO);
        rounds_held += u32::from(rings.try_iter().count() > 0);
    }
}
