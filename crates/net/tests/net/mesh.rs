use std::collections::HashMap;
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde_bytes::Bytes;
use tessellate_net::{Handler, IoThreads, Lane, Loss, Membership, Mesh, monotonic_now};
use tessellate_types::{Epoch, NodeId};

use crate::cluster::{Setup, credentials};
use crate::recorder::start;

/// Mostly small, and now and then larger than a read or a socket's buffer.
pub fn body(number: u64) -> Vec<u8> {
    let length = if number % 97 == 1 { 700_000 } else { number * 131 % 9000 };
    (0..length).map(|index| (index + number) as u8).collect()
}

#[test]
fn all_dial_each_other_at_once_and_every_lane_keeps_its_order() {
    const NODES: u16 = 5;
    const LETTERS: u64 = 300;
    let (_, mut members) = start(Setup::of(NODES));
    members.truncate(NODES.into());
    let together = &Barrier::new(NODES.into());
    thread::scope(|scope| {
        for (me, member) in (0..).zip(members) {
            scope.spawn(move || {
                let routes = (0..NODES).filter(|&to| to != me);
                let routes = routes.flat_map(|to| Lane::ALL.map(|lane| (to, lane)));
                together.wait();
                for number in 0..LETTERS {
                    let body = body(number);
                    routes.clone().for_each(|(to, lane)| member.post(to, lane, number, &body));
                }
                let mut next = HashMap::new();
                for _ in 0..routes.count() as u64 * LETTERS {
                    let letter = member.letter();
                    let expected = next.entry((letter.from, letter.lane)).or_insert(0);
                    assert_eq!(letter.number, *expected);
                    assert!(letter.body == body(letter.number));
                    *expected += 1;
                }
            });
        }
    });
}

#[test]
fn sixteen_mebibytes_arrive_whole() {
    let (_, members) = start(Setup::of(1));
    let large: Vec<u8> = (0..16 << 20).map(|index: u32| (index % 251) as u8).collect();
    members[1].post(0, Lane::Bulk, 0, &large);
    members[0].post(NodeId::LAUNCHER.0, Lane::Bulk, 0, &large);
    assert!(members.iter().all(|member| member.letter().body == large));
}

#[test]
fn a_message_that_is_too_large_for_a_frame_keeps_its_place() {
    let (_, members) = start(Setup::of(1));
    let large: Vec<u8> = (0..40 << 20).map(|index: u32| (index % 251) as u8).collect();
    let bodies = [&large[..9], &large, &large[1..], &large[..9]];
    bodies.iter().for_each(|body| members[1].post(0, Lane::Urgent, 0, body));
    assert!(bodies.iter().all(|body| members[0].letter().body == *body));
}

/// Reports each message's size, but takes a large one only when it is let.
struct Dam {
    sizes: mpsc::Sender<usize>,
    sluice: Arc<Mutex<()>>,
}

impl Handler for Dam {
    fn on_message(&self, _: NodeId, bytes: &[u8]) {
        let _open = (bytes.len() > 1).then(|| self.sluice.lock());
        let _ = self.sizes.send(bytes.len());
    }

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

#[test]
fn a_blocked_bulk_lane_holds_up_neither_the_sender_nor_urgent_messages() {
    let (sluice, (sizes, arrivals)) = (Arc::<Mutex<()>>::default(), mpsc::channel());
    let closed = sluice.lock();
    let (_, meshes) = Setup::of(2).start(|_| Dam { sizes: sizes.clone(), sluice: sluice.clone() });
    let mebibyte = vec![0; 1 << 20];
    (0..100).for_each(|_| meshes[0].send(NodeId(1), Lane::Bulk, &Bytes::new(&mebibyte)));
    meshes[0].send(NodeId(1), Lane::Urgent, &0_u8);
    assert_eq!(arrivals.recv_timeout(Duration::from_secs(30)), Ok(1));
    assert!(!meshes[0].flush(Duration::from_millis(100)));

    drop(closed);
    assert!(meshes[0].flush(Duration::from_secs(30)));
    (0..100).for_each(|_| assert!(arrivals.recv_timeout(Duration::from_secs(30)).is_ok()));
}

#[test]
fn the_clock_never_runs_backwards_along_a_chain_of_messages() {
    const HOUR: Duration = Duration::from_secs(3600);
    let clock = |node: NodeId| monotonic_now() + HOUR * (2 - u32::from(node.0));
    let (_, members) = start(Setup { clock, ..Setup::of(3) });
    assert!(members[0].mesh.now() > members[2].mesh.now() + HOUR);
    for step in 0..300 {
        let (from, to) = (step % 3, (step + 1) % 3);
        let sent = members[from].mesh.now();
        members[from].post(to as u16, Lane::ALL[step % 2], 0, &[]);
        assert!(members[to].letter().received >= sent);
    }
}

#[test]
fn a_loss_is_reported_after_the_last_words() {
    let (_, members) = start(Setup::of(2));
    (0..50).for_each(|number| members[0].post(1, Lane::Urgent, number, &[]));
    assert!(members[0].mesh.flush(Duration::from_secs(30)));
    members[0].mesh.close();
    (0..50).for_each(|number| assert_eq!(members[1].letter().number, number));
    assert_eq!(
        members[1].news().err(),
        Some((NodeId(0), Loss::Ended("the connection closed".into())))
    );
}

struct Mourner(mpsc::Sender<String>);

impl Handler for Mourner {
    fn on_message(&self, _: NodeId, _: &[u8]) {}

    fn on_lost(&self, _: NodeId, why: Loss) {
        let _ = self.0.send(why.to_string());
    }
}

#[test]
fn an_earlier_epoch_reaches_no_worker() {
    let (membership, _members) = start(Setup::of(1));
    let stale = Mesh::for_launcher(
        Membership { epoch: Epoch(0), ..membership },
        credentials(),
        monotonic_now(),
    );
    let (mourner, losses) = mpsc::channel();
    stale.start(Arc::new(Mourner(mourner)), IoThreads::default()).unwrap();
    for _ in Lane::ALL {
        let why = losses.recv_timeout(Duration::from_secs(30)).unwrap();
        assert!(why.ends_with("its worker is gone"), "{why}");
    }
}

#[test]
fn a_batch_reaches_every_peer_in_order() {
    let (_, members) = start(Setup::of(3));
    // The second round finds the connections open, so only the batch can make it leave.
    for numbers in [0..50, 50..100] {
        for (number, to) in numbers.clone().flat_map(|number| [(number, 1), (number, 2)]) {
            let letter = (Lane::Urgent, number, Bytes::new(b"small"));
            members[0].mesh.queue(NodeId(to), Lane::Urgent, &letter);
        }
        members[0].mesh.send_queued();
        for member in &members[1..3] {
            numbers.clone().for_each(|number: u64| assert_eq!(member.letter().number, number));
        }
    }
}

#[test]
fn large_and_small_messages_of_many_threads_share_one_route() {
    const THREADS: u64 = 4;
    const LETTERS: u64 = 400;
    let (_, members) = start(Setup::of(2));
    let body =
        |number: u64| vec![number as u8; if number.is_multiple_of(3) { 10 } else { 200 << 10 }];
    let sender = &members[0].mesh;
    thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || {
                for number in (first..LETTERS).step_by(THREADS as usize) {
                    let body = body(number);
                    sender.send(NodeId(1), Lane::Bulk, &(Lane::Bulk, number, Bytes::new(&body)));
                }
            });
        }
    });
    let mut next = Vec::from_iter(0..THREADS);
    for letter in (0..LETTERS).map(|_| members[1].letter()) {
        let expected = &mut next[(letter.number % THREADS) as usize];
        assert!(letter.number == *expected && letter.body == body(letter.number));
        *expected += THREADS;
    }
}
