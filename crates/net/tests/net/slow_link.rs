//! A busy machine can only make the link slower, so lower bounds are exact, and upper bounds are
//! set where the wrong model would land.

use std::num::NonZeroU64;
use std::time::Duration;

use tessellate_net::{Lane, SlowLink, monotonic_now};
use tessellate_types::NodeId;

use crate::cluster::Setup;
use crate::recorder::{Member, start};

static MEGABYTE: [u8; 1_000_000] = [0; _];

fn linked(round_trip: Duration, bytes_per_second: u64) -> Vec<Member> {
    let link = SlowLink { round_trip, bytes_per_second: NonZeroU64::new(bytes_per_second) };
    start(Setup { slow_link: Some(link), ..Setup::of(3) }).1
}

/// The shortest of several trips.
fn one_way(from: &Member, to: &Member) -> Duration {
    let trip = |_| {
        let sent = monotonic_now();
        from.post(to.mesh.id().0, Lane::Urgent, 0, &[]);
        to.letter().arrived.since(sent)
    };
    (0..10).map(trip).min().unwrap()
}

#[test]
fn half_the_round_trip_lies_between_machines_and_the_launcher_is_on_the_first() {
    let half = Duration::from_millis(50);
    let members = linked(half * 2, 0);
    assert_eq!(members[3].mesh.id(), NodeId::LAUNCHER);
    for (from, to) in [(0, 1), (1, 0), (3, 1), (1, 3)] {
        assert!((half..half * 2).contains(&one_way(&members[from], &members[to])));
    }
    assert!(one_way(&members[3], &members[0]) < half);
}

#[test]
fn the_cap_holds_for_all_that_a_node_sends_and_all_that_it_receives() {
    for routes in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let members = linked(Duration::ZERO, 10_000_000);
        let began = monotonic_now();
        routes.iter().for_each(|&(from, to)| members[from].post(to, Lane::Bulk, 0, &MEGABYTE));
        let ends = routes.map(|(_, to)| members[usize::from(to)].letter().arrived);
        assert!(ends[0].max(ends[1]).since(began) >= Duration::from_millis(200));
    }
}

#[test]
fn an_urgent_message_overtakes_bulk_and_a_loss_does_not() {
    let members = linked(Duration::from_millis(1), 1_000_000);
    (0..2).for_each(|number| members[0].post(1, Lane::Bulk, number, &MEGABYTE));
    members[0].post(1, Lane::Urgent, 0, &[]);
    assert_eq!(members[1].letter().lane, Lane::Urgent);

    assert!(members[0].mesh.flush(Duration::from_secs(30)));
    members[0].mesh.close();
    let news: Vec<_> = (0..4).map(|_| members[1].news().ok().map(|it| it.number)).collect();
    assert_eq!(news.iter().flatten().collect::<Vec<_>>(), [&0, &1]);
    assert_eq!(news[3], None);
}
