use std::collections::{BTreeMap, BTreeSet};

use tessellate_types::{Extent, PageSet};

use super::*;
use crate::Heat;

/// One thread on a node, to which pages come at once.
impl Default for Pressure {
    fn default() -> Pressure {
        IDLE
    }
}

#[derive(Default)]
struct Node {
    predictor: Predictor,
    history: History,
    pressure: Pressure,
    heat: BTreeMap<Extent, Heat>,
    held: BTreeSet<Page>,
    misses: usize,
    fetched: usize,
}

const NOW: JobTime = JobTime(1);

fn load(page: u64) -> Touch {
    Touch { instruction: Addr(1), page: Page(page), access: Access::Read }
}

impl Node {
    fn after(pressure: Pressure, pages: impl IntoIterator<Item = u64>) -> Node {
        let mut node = Node { pressure, ..Node::default() };
        pages.into_iter().for_each(|page| node.read(page));
        node
    }

    fn read(&mut self, page: u64) {
        let (fault, page) = (load(page), Page(page));
        if self.held.contains(&page) {
            return;
        }
        self.misses += 1;
        let heat = self.heat.entry(page.extent()).or_default();
        let visit = heat.visit(page.slot(), Access::Read, NOW);
        heat.on_fault(page.as_set(), Access::Read, NOW);
        self.predictor.on_fault(page, false, NOW);
        let guess = self.predictor.widen(&mut self.history, fault, visit, self.pressure, NOW);
        let table =
            PageSet::ALL.slots().filter(|_| guess.is_table).map(|it| page.extent().page(it));
        let pages = (page.0..page.0 + guess.pages).map(Page).chain(table);
        self.fetched += pages.filter(|&page| self.held.insert(page)).count();
    }

    fn lose(&mut self, page: u64) {
        self.held.remove(&Page(page));
        self.heat.entry(Page(page).extent()).or_default().on_taken(Page(page).as_set(), NOW);
    }

    /// Returns whether it was fetched.
    fn foresee(&mut self, page: u64) -> bool {
        self.predictor.on_fault(Page(0), false, NOW);
        self.predictor.judge(load(page), false, Visit::First, self.pressure, NOW).is_some()
            && self.held.insert(Page(page))
    }
}

const IDLE: Pressure = Pressure::of_link(0, LEAST_WINDOW);

fn slices(pages: u64) -> impl Iterator<Item = u64> {
    (1..=500).flat_map(move |n| n * 1000..n * 1000 + pages)
}

fn at_random(extents: u64) -> impl Iterator<Item = u64> {
    let mix = |n: u64| (n ^ n >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..).map(move |n| 64 + (mix(mix(n)) >> 32) % (64 * extents))
}

#[test]
fn a_long_scan_takes_few_misses_and_wastes_less_under_pressure() {
    let Node { misses, fetched, .. } = Node::after(IDLE, 6400..9000);
    assert!(misses <= 14 && fetched <= 2600 + 1024, "{misses} misses, {fetched} pages");
    let Node { misses, fetched, .. } = Node::after(IDLE.with_memory(true), 6400..9000);
    assert!(misses <= 60 && fetched <= 2600 * 9 / 8, "{misses} misses, {fetched} pages");
}

#[test]
fn an_instruction_learns_the_length_of_its_slices() {
    for pages in [1, 2, 8, 12] {
        let Node { misses, fetched, .. } = Node::after(IDLE, slices(pages));
        let most = 500 * pages.next_power_of_two() as usize;
        assert!(misses < 900 && fetched <= most, "{pages}: {misses} misses, {fetched} pages");
    }
}

#[test]
fn a_table_is_copied_in_little_more_than_a_miss_for_each_extent() {
    let Node { misses, .. } = Node::after(IDLE, at_random(1000).take(200_000));
    assert!(misses < 1500, "{misses}");
}

#[test]
fn a_table_is_not_copied_over_a_full_link_or_while_it_is_written() {
    let Node { misses, fetched, .. } =
        Node::after(Pressure::of_link(LEAST_WINDOW, LEAST_WINDOW), at_random(1000).take(10_000));
    assert!(fetched < misses * 11 / 10, "{misses} misses, {fetched} pages");

    let mut node = Node::default();
    for page in at_random(1000).take(10_000) {
        node.read(page);
        node.lose(page);
    }
    assert!(node.fetched < node.misses * 11 / 10, "{} pages", node.fetched);
}

/// How many of 1,000 pages are fetched, if `then` is what happens to each after it is foreseen.
fn foreseen(pressure: Pressure, then: impl Fn(&mut Node, u64)) -> usize {
    let mut node = Node { pressure, ..Node::default() };
    let is_fetched = |&n: &u64| (node.foresee(n * 1000), then(&mut node, n)).0;
    (1..=1000).filter(is_fetched).count()
}

#[test]
fn what_is_foreseen_is_fetched_only_if_that_saves_misses() {
    assert!(foreseen(IDLE, |node, n| node.read(n * 1000)) > 900);
    assert_eq!(foreseen(IDLE, |_, _| ()), 0);
    let taken_back_first = |node: &mut Node, n| {
        node.lose(n * 1000);
        node.read(n * 1000);
    };
    assert!(foreseen(IDLE, taken_back_first) < 100);
}

#[test]
fn a_guess_that_is_often_wrong_stands_down_as_the_link_fills() {
    let half_right = |node: &mut Node, n: u64| {
        if n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 1 {
            node.read(n * 1000);
        }
    };
    assert!(foreseen(IDLE, half_right) > 700);
    assert!(foreseen(Pressure { load: 0.8, ..IDLE }, half_right) < 100);
}

#[test]
fn pages_that_are_found_far_ahead_stay_trusted() {
    let mut node = Node::default();
    (1..100).for_each(|n| (node.foresee(n * 1000), node.read(n * 1000)).1);
    for round in 1..20 {
        let pages = (0..20_000).map(|n| (round * 20_000 + n) * 1000);
        node.predictor.on_fault(Page(0), false, NOW);
        let judge =
            |&it: &u64| node.predictor.judge(load(it), true, Visit::First, IDLE, NOW).is_none();
        let held_back = Vec::from_iter(pages.filter(judge));
        assert!(held_back.len() <= 1, "{} in round {round}", held_back.len());
        held_back.iter().for_each(|&it| node.predictor.on_fault(Page(it), false, NOW + 4 * RECENT));
    }
    assert!(node.predictor.accuracy.of((Addr(1), Kind::Found)) > WHEN_FULL);
}

#[test]
fn found_pages_are_seldom_held_back_while_they_are_right_and_soon_refused_once_not() {
    let mut node = Node::default();
    let mut refused = |pages: std::ops::Range<u64>, are_used: bool| {
        let is_refused = |&page: &u64| {
            let is_refused =
                node.predictor.judge(load(page), true, Visit::First, IDLE, NOW).is_none();
            node.predictor.on_fault(Page(if are_used { page } else { 0 }), !is_refused, NOW);
            is_refused
        };
        pages.map(|it| it * 1000).filter(is_refused).count()
    };
    refused(1..5000, true);
    assert!(refused(5000..25_000, true) < 20_000 / 300);
    refused(25_000..27_000, false);
    assert_eq!(refused(27_000..28_000, false), 1000);
}

#[test]
fn a_shuffle_is_not_given_the_rest_of_a_dense_extent() {
    let mut node = Node::default();
    (1..100).for_each(|n| (node.foresee(n * 1000), node.read(n * 1000)).1);
    let Node { predictor, history, .. } = &mut node;
    assert!(predictor.widen(history, load(1), Visit::Dense, IDLE, NOW).is_table);
    (0..3).for_each(|_| predictor.note_sign_of_shuffle(Addr(1), true));
    assert!(predictor.widen(history, load(300), Visit::Dense, IDLE, NOW).is_table);
    (1..20).for_each(|n| _ = predictor.judge(load(n << 20), true, Visit::First, IDLE, NOW));
    assert!(!predictor.widen(history, load(500), Visit::Dense, IDLE, NOW).is_table);
}

#[test]
fn a_load_gets_ownership_until_the_stores_stop() {
    let (mut predictor, mut history) = (Predictor::default(), History::default());
    let mut is_owned = |page, stores| {
        let access = predictor.foresee_store(&mut history, load(page));
        if stores && access == Access::Read {
            let store = Touch { instruction: Addr(2), access: Access::Write, ..load(page) };
            predictor.foresee_store(&mut history, store);
        }
        access == Access::Write
    };
    assert!((0..1000).filter(|&page| is_owned(page, true)).count() > 900);
    assert!((0..1000).filter(|&page| is_owned(page, false)).count() < 250);
}

#[test]
fn running_ahead_is_given_up_where_it_finds_nothing_and_tried_again() {
    let mut predictor = Predictor::default();
    let mut runs = |is_useful| {
        let runs = predictor.runs_ahead(Addr(1), false);
        if runs && is_useful {
            predictor.ran_ahead_usefully(Addr(1));
        }
        runs
    };
    assert!((0..1000).filter(|_| runs(false)).count() < 60);
    assert!((0..1000).filter(|_| runs(true)).count() > 800);
}

#[test]
fn a_stream_goes_on_over_pages_that_are_here_but_gains_no_length_by_them() {
    let length_after_gap = |present| {
        let mut history = History::default();
        history.follow(Page(1000));
        history.extend(2);
        history.skip_to(Page(1010), || present);
        history.follow(Page(1010))
    };
    assert_eq!([8, 7].map(length_after_gap), [Some(2), None]);
}

/// How many of 1,000 batches are admitted, if `then` is what happens to each one's sample.
fn admitted(predictor: &mut Predictor, cost: Cost, then: fn(&mut Predictor, Page)) -> usize {
    let is_admitted = |&page: &Page| {
        let admits = predictor.admits((Addr(1), Guesser::Pointers), page, cost, NOW);
        then(predictor, page);
        admits
    };
    (0..1000).map(Page).filter(is_admitted).count()
}

#[test]
fn a_guesser_stands_down_while_its_pages_are_taken_back_and_sooner_if_they_cost_more() {
    let taken_back = |it: &mut Predictor, page| it.on_fault(page, false, NOW);
    let [copies, owned] = [Cost::COPY, Cost::OWNERSHIP].map(|cost| {
        let mut predictor = Predictor::default();
        assert_eq!(admitted(&mut predictor, cost, |it, page| it.on_fault(page, true, NOW)), 1000);
        let futile = admitted(&mut predictor, cost, taken_back);
        assert!(admitted(&mut predictor, cost, |_, _| ()) > 950, "it recovers");
        futile
    });
    assert!(owned < 60 && owned < copies && copies < 120, "{owned} {copies}");
}

#[test]
fn a_store_counts_against_a_batch_only_if_that_was_fetched_for_stores() {
    let stored_to = |it: &mut Predictor, page| {
        it.on_upgrade(page);
        it.on_fault(page, false, NOW);
    };
    assert_eq!(admitted(&mut Predictor::default(), Cost::COPY, stored_to), 1000);
    assert!(admitted(&mut Predictor::default(), Cost::OWNERSHIP, stored_to) < 60);
}

#[test]
fn a_loop_over_a_record_is_a_lookup_only_beside_probes() {
    let (probe, record) = (load(1), Touch { instruction: Addr(2), ..load(2) });
    let is_lookup = |probes: usize, also: Option<Kind>| {
        let mut predictor = Predictor::default();
        for kind in also.into_iter().chain([Kind::Stream]) {
            (0..100).for_each(|_| predictor.accuracy.confirm((record.instruction, kind)));
        }
        for nth in 0..1000 {
            predictor.is_lookup(if nth % 20 < probes { probe } else { record }, Visit::First);
        }
        predictor.is_lookup(record, Visit::First)
    };
    assert_eq!([0, 1, 5].map(|probes| is_lookup(probes, None)), [false, false, true]);
    assert!(!is_lookup(5, Some(Kind::Slice(0))) && !is_lookup(5, Some(Kind::Shuffle)));
}
