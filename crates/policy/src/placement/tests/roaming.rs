//! A lone thread, on three nodes that hold 100 MB each.

use tessellate_types::Capacity;

use crate::placement::{Roamer, Sample, TICK};

const MB: u64 = 1_000_000;

fn thread_on(node: usize, megabytes: [u64; 3]) -> [Sample; 3] {
    let mut samples = megabytes.map(|it| Sample { owned_bytes: it * MB, ..Sample::default() });
    samples[node].busy = 1;
    samples
}

fn streaming(here: usize, source: usize, rate: f64, megabytes: [u64; 3]) -> [Sample; 3] {
    let mut samples = thread_on(here, megabytes);
    (samples[here].cold_waits, samples[source].send_rate) = (0.5, rate);
    samples
}

fn tick(roamer: &mut Roamer, samples: &[Sample]) -> Option<usize> {
    let nodes = [Capacity { cores: 1, memory_bytes: 100 * MB }; 3];
    roamer.on_tick(TICK.as_secs_f64(), samples, &nodes).map(|it| it.to.index())
}

/// Where the thread is sent within a second.
fn destination(samples: &[Sample]) -> Option<usize> {
    let mut roamer = Roamer::default();
    (0..50).find_map(|_| tick(&mut roamer, samples))
}

#[test]
fn it_leaves_a_node_that_it_is_filling_for_the_emptiest() {
    let fill = |company_at: u64| {
        let mut roamer = Roamer::default();
        (40..90).find_map(|megabytes| {
            let mut samples = thread_on(0, [megabytes, 30, 10]);
            samples[0].is_growing = true;
            if megabytes == company_at {
                roamer.on_company();
            }
            tick(&mut roamer, &samples).map(|to| (megabytes, to))
        })
    };
    assert_eq!(fill(0), Some((75, 2)));
    assert_eq!(fill(70), None, "it is a stage of a pipeline");
    assert_eq!(destination(&thread_on(0, [80, 30, 10])), None);
}

#[test]
fn it_follows_only_a_stream_through_a_large_heap() {
    assert_eq!(destination(&streaming(0, 1, 500e6, [70; 3])), Some(1));
    assert_eq!(destination(&streaming(0, 1, 20e6, [70; 3])), None);
    assert_eq!(destination(&streaming(0, 1, 500e6, [20; 3])), None);
}

#[test]
fn it_is_seldom_moved_if_it_needs_two_nodes_at_once() {
    let (mut roamer, mut here, mut moves) = (Roamer::default(), 0, 0);
    for _ in 0..3000 {
        if let Some(to) = tick(&mut roamer, &streaming(here, 1 - here, 500e6, [70; 3])) {
            (here, moves) = (to, moves + 1);
        }
    }
    assert!((1..40).contains(&moves), "{moves} in a minute");
}

#[test]
fn it_goes_back_to_the_first_node_for_its_calls() {
    let mut samples = thread_on(2, [70; 3]);
    samples[2].stalled = 1;
    assert_eq!(destination(&samples), Some(0));
}
