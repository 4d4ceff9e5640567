//! Connections that break, fall silent or are damaged.

use std::collections::HashMap;
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use tessellate_harness::Proxy;
use tessellate_net::{Lane, Limits, Loss, Membership, Mesh, monotonic_now};
use tessellate_types::{Epoch, JobId, NodeId};

use crate::cluster::{Setup, credentials};
use crate::mesh::body;
use crate::recorder::{Member, start};

/// The workers and the launcher, and the proxy in front of each node.
fn behind_proxies(nodes: u16) -> (Vec<Member>, Vec<Proxy>) {
    behind_proxies_with(Setup::of(nodes))
}

pub fn behind_proxies_with(setup: Setup) -> (Vec<Member>, Vec<Proxy>) {
    let (made, proxies) = channel();
    let detour = Box::new(move |address: String| {
        let proxy = Proxy::to(&address);
        made.send(proxy.clone()).unwrap();
        proxy.address
    });
    (start(Setup { detour, ..setup }).1, proxies.try_iter().collect())
}

/// Everyone talks to everyone on both lanes, while `harm` is done over and over.
fn converse_through(rounds: usize, harm: impl Fn(&Proxy) + Sync) {
    const WINDOW: u64 = 20;
    let (members, proxies) = behind_proxies(3);
    let everyone: Vec<_> = members.iter().map(|member| member.mesh.id().0).collect();
    let (harms, last) = (&AtomicUsize::new(0), &AtomicUsize::new(usize::MAX));
    let converse = |member: Member| {
        let others = everyone.iter().filter(|&&to| to != member.mesh.id().0);
        let routes: Vec<_> = others.flat_map(|&to| Lane::ALL.map(|lane| (to, lane))).collect();
        let mut next = HashMap::new();
        for batch in (0..).take_while(|&batch| batch as usize <= last.load(SeqCst)) {
            for number in batch * WINDOW..(batch + 1) * WINDOW {
                let body = body(number);
                routes.iter().for_each(|&(to, lane)| member.post(to, lane, number, &body));
            }
            while next.len() < routes.len() || next.values().any(|&n| n < (batch + 1) * WINDOW) {
                let letter = member.letter();
                let expected = next.entry((letter.from, letter.lane)).or_insert(0);
                assert_eq!(letter.number, *expected);
                assert!(letter.body == body(letter.number));
                *expected += 1;
            }
            // No member is more than one batch ahead of another.
            if harms.load(SeqCst) >= rounds {
                last.fetch_min(batch as usize + 2, SeqCst);
            }
        }
    };
    thread::scope(|scope| {
        members.into_iter().for_each(|member| drop(scope.spawn(move || converse(member))));
        for round in 0..rounds {
            thread::sleep(Duration::from_millis(rand::random_range(0..30)));
            harm(&proxies[round % proxies.len()]);
            harms.fetch_add(1, SeqCst);
        }
    });
}

#[test]
fn messages_arrive_once_and_in_order_through_resets() {
    let broken = AtomicUsize::new(0);
    converse_through(400, |proxy| _ = broken.fetch_add(proxy.reset(), SeqCst));
    println!("{broken:?} connections were broken");
    assert!(broken.into_inner() > 200);
}

#[test]
fn a_damaged_frame_is_sent_again() {
    converse_through(100, Proxy::flip_a_bit);
}

#[test]
fn a_connection_that_dies_without_a_word_is_replaced() {
    let (members, proxies) = behind_proxies(2);
    let exchange = |number| {
        members[0].post(1, Lane::Urgent, number, &[]);
        members[1].post(NodeId::LAUNCHER.0, Lane::Bulk, number, &[]);
        assert_eq!([members[1].letter().number, members[2].letter().number], [number; 2]);
    };
    exchange(0);
    proxies.iter().for_each(Proxy::forget);
    exchange(1);
}

#[test]
fn a_one_way_partition_is_reported_after_eight_seconds_and_loses_nothing() {
    let (members, proxies) = behind_proxies(1);
    let (worker, launcher) = (&members[0], &members[1]);
    proxies[0].hold_replies(true);
    let began = Instant::now();
    worker.post(NodeId::LAUNCHER.0, Lane::Urgent, 0, &[]);
    for _ in Lane::ALL {
        let loss = Loss::Unreachable(Duration::from_secs(8));
        assert_eq!(launcher.news().err(), Some((NodeId(0), loss)));
        assert!(began.elapsed() > Duration::from_millis(7500));
    }
    proxies[0].hold_replies(false);
    worker.post(NodeId::LAUNCHER.0, Lane::Urgent, 1, &[]);
    assert_eq!([launcher.letter().number, launcher.letter().number], [0, 1]);
}

#[test]
fn a_path_that_drops_only_large_packets_is_reported() {
    let (members, proxies) = behind_proxies(2);
    // Its acknowledgement comes again with each new connection.
    members[0].post(1, Lane::Urgent, 0, &[]);
    members[1].letter();
    proxies.iter().for_each(Proxy::drop_large);
    members[0].post(1, Lane::Urgent, 1, &[0; 4096]);
    let loss = Loss::Unreachable(Duration::from_secs(8));
    assert_eq!(members[0].news().err(), Some((NodeId(1), loss)));
}

#[test]
fn a_port_where_nothing_listens_is_reported_at_once() {
    let nobody = TcpListener::bind("127.0.9.9:0").unwrap().local_addr().unwrap().to_string();
    let (job, epoch) = (JobId(1), Epoch(1));
    let membership = Membership {
        is_durable: false,
        job,
        epoch,
        addresses: vec![nobody],
        slow_link: None,
        limits: Limits::default(),
    };
    let launcher = Member::of(Mesh::for_launcher(membership, credentials(), monotonic_now()));
    assert!(matches!(launcher.news(), Err((NodeId(0), Loss::Deserted(_)))));
}

#[test]
fn a_probe_finds_out_a_peer_that_nothing_was_sent_to() {
    let (members, proxies) = behind_proxies(3);
    proxies[2].hold_replies(true);
    members[0].mesh.probe(NodeId(1));
    members[0].mesh.probe(NodeId(2));
    let loss = Loss::Unreachable(Duration::from_secs(8));
    assert_eq!(members[0].news().err(), Some((NodeId(2), loss)));
}

/// Each round ends only if no thread's messages were left behind by another that was writing.
#[test]
fn batches_of_many_threads_arrive_once_and_in_order_through_resets() {
    const THREADS: u64 = 4;
    const LETTERS: u64 = 50;
    let (members, proxies) = behind_proxies(2);
    let (mesh, mut next) = (&members[0].mesh, Vec::from_iter(0..THREADS));
    for round in 0..40 {
        let post = |thread| {
            for number in (round * LETTERS..(round + 1) * LETTERS).map(|it| it * THREADS + thread) {
                let letter = (Lane::Urgent, number, serde_bytes::ByteBuf::from(body(number)));
                mesh.queue(NodeId(1), Lane::Urgent, &letter);
                mesh.send_queued();
            }
        };
        thread::scope(|scope| {
            (0..THREADS).for_each(|thread| drop(scope.spawn(move || post(thread))));
            proxies.iter().filter(|_| round % 4 == 3).for_each(|proxy| _ = proxy.reset());
        });
        for letter in (0..THREADS * LETTERS).map(|_| members[1].letter()) {
            let expected = &mut next[(letter.number % THREADS) as usize];
            assert_eq!(letter.number, std::mem::replace(expected, letter.number + THREADS));
            assert!(letter.body == body(letter.number));
        }
    }
}
