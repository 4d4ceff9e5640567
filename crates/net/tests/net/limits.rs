//! Connections are opened when they are needed and closed when they are not, and queues are bounded.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde_bytes::Bytes;
use tessellate_harness::Proxy;
use tessellate_net::{Class, Handler, Lane, Limits, Loss};
use tessellate_types::NodeId;

use crate::breaks::behind_proxies_with;
use crate::cluster::Setup;
use crate::mesh::body;
use crate::recorder::start;

const TENTH: Duration = Duration::from_millis(100);

#[test]
fn a_worker_deep_in_the_tree_reaches_the_launcher_even_after_a_silent_break() {
    let limits = Limits { fan_out: 1, ..Limits::default() };
    let (members, proxies) = behind_proxies_with(Setup { limits, ..Setup::of(3) });
    assert_eq!(proxies[2].reset(), 0, "it was dialled in advance");
    for number in 0..2 {
        members[2].post(NodeId::LAUNCHER.0, Lane::Bulk, number, &[]);
        assert_eq!(members[3].letter().number, number);
        proxies[2].forget();
    }
}

/// Pauses are about as long as it takes to be found idle, so that closings cross with messages.
#[test]
fn closing_idle_connections_loses_and_reorders_nothing() {
    const LETTERS: u64 = 12;
    let limits = Limits { fan_out: 2, connections: 0, ..Limits::default() };
    let (members, proxies) = behind_proxies_with(Setup { limits, ..Setup::of(6) });
    let everyone = &Vec::from_iter(members.iter().map(|member| member.mesh.id().0));
    thread::scope(|scope| {
        for member in &members {
            for &to in everyone.iter().filter(|&&to| to != member.mesh.id().0) {
                let mesh = member.mesh.clone();
                scope.spawn(move || {
                    for number in 0..LETTERS {
                        let lane = Lane::ALL[usize::from(to) % 2];
                        mesh.send(NodeId(to), lane, &(lane, number, Bytes::new(&body(number))));
                        thread::sleep(Duration::from_millis(rand::random_range(0..900)));
                    }
                });
            }
        }
    });
    for member in &members {
        let mut next = HashMap::new();
        for letter in (0..LETTERS * 6).map(|_| member.letter()) {
            let expected = next.entry(letter.from).or_insert(0);
            assert!(letter.number == *expected && letter.body == body(letter.number));
            *expected += 1;
        }
    }
    members.iter().for_each(|member| assert!(member.mesh.flush(Duration::from_secs(30))));
    // What is left is the tree: each node's two lanes to its parent, at the most.
    let is_bare = || proxies.iter().map(Proxy::open).sum::<usize>() <= 12;
    assert!((0..300).take_while(|_| !is_bare()).map(|_| thread::sleep(TENTH)).count() < 300);
    assert!(proxies.iter().map(Proxy::reset).sum::<usize>() > 60, "none was opened again");
}

/// Takes a message only when it is let.
struct Dam(Arc<Mutex<()>>);

impl Handler for Dam {
    fn on_message(&self, _: NodeId, _: &[u8]) {
        drop(self.0.lock());
    }

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

#[test]
fn what_is_queued_for_all_peers_counts_together_and_drains() {
    let sluice = Arc::<Mutex<()>>::default();
    let closed = sluice.lock();
    let limits = Limits { queued_bytes: 3 << 20, ..Limits::default() };
    let (_, meshes) = Setup { limits, ..Setup::of(4) }.start(|_| Dam(sluice.clone()));
    for peer in 1..4 {
        assert!(meshes[0].may_send(Class::Copy));
        meshes[0].send(NodeId(peer), Lane::Bulk, &0_u8);
        meshes[0].send(NodeId(peer), Lane::Bulk, &Bytes::new(&vec![0; 1 << 20]));
    }
    let (mesh, (room, has_room)) = (meshes[0].clone(), mpsc::channel());
    thread::spawn(move || {
        while !mesh.may_send(Class::Copy) {
            thread::sleep(Duration::from_millis(1));
        }
        room.send(())
    });
    assert!(has_room.recv_timeout(Duration::from_millis(300)).is_err());
    drop(closed);
    has_room.recv_timeout(Duration::from_secs(30)).unwrap();
}

#[test]
fn lanes_are_opened_while_all_are_busy_and_only_up_to_the_limit() {
    let sluice = Arc::<Mutex<()>>::default();
    let closed = sluice.lock();
    let (_, meshes) = Setup::of(2).start(|_| Dam(sluice.clone()));
    let (mut used, extent) = (HashSet::new(), vec![0; 256 << 10]);
    let mut send = || {
        let lane = meshes[0].freest_bulk_lane(NodeId(1), 3);
        meshes[0].send(NodeId(1), lane, &Bytes::new(&extent));
        used.insert(lane);
        used.len()
    };
    assert_eq!([send(), send()], [1, 1]);
    assert!((0..300).take_while(|_| send() < 3).map(|_| thread::sleep(TENTH)).count() < 300);
    assert_eq!((0..40).map(|_| send()).max(), Some(3));
    drop(closed);
    assert!(meshes[0].flush(Duration::from_secs(30)));
}

#[test]
fn acknowledgements_alone_never_keep_a_mesh_congested() {
    let limits = Limits { queued_bytes: 1, ..Limits::default() };
    let (_, members) = start(Setup { limits, ..Setup::of(2) });
    (0..2).for_each(|from| members[from].post(1 - from as u16, Lane::Bulk, 0, &[0; 9000]));
    members.iter().for_each(|member| assert!(member.mesh.flush(Duration::from_secs(30))));
    thread::sleep(Duration::from_secs(1));
    assert!(members.iter().all(|member| member.mesh.may_send(Class::Copy)));
}
