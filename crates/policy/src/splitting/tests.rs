use tessellate_types::{Access, PageSet};

use super::*;

const PAGE: Page = Page(7);
const MS: Duration = Duration::from_millis(1);

type Judge = fn(&mut Splitting, Duration, JobTime) -> bool;
const FALSE: Judge =
    |policy, waited, now| policy.on_page_wait(PAGE.addr(), [waited, MS], Some(true), now);
const PARTS: Judge = |policy, waited, now| policy.on_part_wait(PAGE, [waited, MS / 4], now);

struct Node {
    policy: Splitting,
    now: JobTime,
}

impl Node {
    fn new() -> Node {
        Node { policy: Splitting::default(), now: JobTime(0) + 1000 * MS }
    }

    /// One thread waits this much in each millisecond. Returns how many it took to get a verdict.
    fn wait(&mut self, judge: Judge, waited: Duration) -> Option<u32> {
        (1..900).find(|_| {
            self.now = self.now + MS;
            judge(&mut self.policy, waited, self.now)
        })
    }

    /// Returns how long it fought first, and the term.
    fn fight_and_split(&mut self) -> (u32, Duration) {
        let fought = self.wait(FALSE, MS).expect("it should be split");
        self.policy.on_found_split(PAGE, self.now);
        (fought, self.policy.term(PAGE, false))
    }
}

#[test]
fn a_page_that_costs_little_is_never_split() {
    assert_eq!(Node::new().wait(FALSE, MS / 25), None);
    assert!(!FALSE(&mut Node::new().policy, 5000 * MS, JobTime(0) + 9000 * MS));
}

#[test]
fn a_page_is_split_however_long_each_miss_takes() {
    for waited in [10, 50, 500].map(|it| it * MS) {
        let Node { mut policy, now } = Node::new();
        assert!((1..8).any(|nth| FALSE(&mut policy, waited, now + nth * (waited + MS))));
    }
}

#[test]
fn trials_of_a_truly_shared_page_become_ever_rarer() {
    let mut node = Node::new();
    let fights = [(); 4].map(|()| {
        let (fought, _) = node.fight_and_split();
        assert!(node.wait(PARTS, MS).is_some_and(|lasted| lasted < 200));
        fought
    });
    assert_eq!(fights, [9, 34, 135, 539]);
}

#[test]
fn a_page_that_is_better_split_gets_ever_longer_terms() {
    let mut node = Node::new();
    let terms = [(); 5].map(|()| {
        let (_, term) = node.fight_and_split();
        assert_eq!(node.wait(PARTS, MS / 3), None);
        term.as_secs()
    });
    assert_eq!(terms, [2, 4, 8, 16, 16]);
}

#[test]
fn a_page_with_jump_slots_stays_split_while_its_parts_move() {
    let truly_shared: Judge =
        |policy, waited, now| policy.on_page_wait(PAGE.addr(), [waited, MS], Some(false), now);
    let mut node = Node::new();
    assert_eq!(node.wait(truly_shared, MS), None);
    node.policy.on_jump_slot_miss(PAGE.addr() + 8);
    assert_eq!(node.wait(truly_shared, MS), Some(1));
    assert_eq!(node.wait(PARTS, 10 * MS), None);
    assert!(node.policy.outlasts_term(PAGE, node.now));
    assert!(!node.policy.outlasts_term(PAGE, node.now + MEMORY));
}

#[test]
fn a_page_with_jump_slots_that_goes_calm_is_soon_joined_and_stays_so() {
    let after_join: Judge =
        |policy, waited, now| policy.on_page_wait(PAGE.addr(), [waited, MS], None, now);
    let mut node = Node::new();
    node.fight_and_split();
    node.policy.on_jump_slot_miss(PAGE.addr());
    assert!(!node.policy.outlasts_term(PAGE, node.now + BRIEF_TERM));
    assert_eq!(node.wait(after_join, 2 * MS), None);
    node.policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, _| ());
    assert_eq!(node.wait(after_join, 2 * MS), Some(1));
    assert_eq!(node.policy.term(PAGE, false), 4 * BRIEF_TERM);
}

#[test]
fn parts_that_keep_moving_travel_together() {
    let (mut used, now) = (PartUse::default(), JobTime(0));
    let [mutex, data, far] = [3, 9, 40].map(PageSet::single);
    assert_eq!(used.on_miss(mutex, [Access::Write; 2], now), (PageSet::run(0..12), false));
    used.on_miss(data, [Access::Write; 2], now);
    used.on_miss(far, [Access::Write; 2], now);
    assert_eq!(used.on_miss(mutex, [Access::Write; 2], now), (mutex | data, true));
}

#[test]
fn a_part_goes_to_a_guess_unless_that_was_regretted_or_it_is_expected() {
    let (mut used, at) = (PartUse::default(), |ms| JobTime(0) + ms * MS);
    let [counter, result, next] = [3, 30, 50].map(PageSet::single);
    used.expected = next;
    assert_eq!(used.withhold(counter | next, at(100)), next);
    assert_eq!(used.on_miss(counter, [Access::Write; 2], at(101)), (counter, false));
    assert_eq!(used.withhold(counter | result, at(200)), counter);
    used.on_miss(result, [Access::Write; 2], at(300));
    assert_eq!(used.withhold(counter | result, at(400)), counter);
}

#[test]
fn misses_for_a_word_that_changed_count_against_a_split() {
    let mut node = Node::new();
    let mixed: Judge = |policy, waited, now| {
        policy.on_page_wait(PAGE.addr(), [waited, MS], Some(now.0 / 1_000_000 % 2 == 0), now)
    };
    assert_eq!(node.wait(mixed, MS), None);

    assert_eq!(node.policy.is_bystander(Purpose::Word(PAGE.addr()), &[1; 4096]), None);
    node.policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, bytes| bytes.fill(1));
    let verdicts = [7, 8, 15, 16].map(|changed| {
        let mut page = [1; 4096];
        page[changed] = 2;
        node.policy.is_bystander(Purpose::Word(PAGE.addr() + 12), &page)
    });
    assert_eq!(verdicts, [true, false, false, true].map(Some));
}

#[test]
fn a_page_that_nobody_wrote_is_not_falsely_shared() {
    let mut policy = Splitting::default();
    policy.on_page_wait(PAGE.addr(), [10 * MS, MS], None, JobTime(0));
    policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, bytes| bytes.fill(1));
    assert_eq!(policy.is_bystander(Purpose::Word(PAGE.addr()), &[1; 4096]), Some(false));
}

#[test]
fn an_array_whose_words_are_each_used_once_is_split_only_if_nodes_queue_for_it() {
    let sweep: Judge = |policy, waited, now| {
        policy.on_page_wait(
            PAGE.addr() + now.0 / 1_000_000 % 512 * 8,
            [waited, MS],
            Some(true),
            now,
        )
    };
    assert!(Node::new().wait(sweep, MS).is_some_and(|misses| misses > 512));
    assert!(Node::new().wait(sweep, 5 * MS).is_some_and(|misses| misses < 9));
}

#[test]
fn pages_that_only_others_split_are_forgotten_too() {
    let mut node = Node::new();
    for number in 0..1000 {
        node.now = node.now + MEMORY / 10;
        node.policy.on_found_split(Page(number), node.now);
    }
    assert!(node.policy.records.len() < 30);
}

#[test]
fn a_page_that_leaves_again_is_copied_into_the_same_buffer() {
    let mut policy = Splitting::default();
    policy.on_page_wait(PAGE.addr(), [10 * MS, MS], None, JobTime(0));
    policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, bytes| bytes.fill(1));
    policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, bytes| assert_eq!(bytes, [1; 4096]));
}

#[test]
fn a_mutex_is_truly_shared_if_what_follows_it_has_changed() {
    let mut policy = Splitting::default();
    policy.on_page_wait(PAGE.addr(), [10 * MS, MS], None, JobTime(0));
    policy.on_leaving(PAGE.extent(), PageSet::ALL, |_, bytes| bytes.fill(1));
    let verdicts = [(0, 40), (16, 64), (4072, 0)].map(|(word, changed)| {
        let mut page = [1; 4096];
        page[changed] = 2;
        policy.is_bystander(Purpose::Lock(PAGE.addr() + word), &page)
    });
    assert_eq!(verdicts, [false, true, true].map(Some));
}

#[test]
fn no_queue_and_no_cut_ends_the_split_of_a_visited_page() {
    let mut node = Node::new();
    node.fight_and_split();
    assert!(!node.policy.outlasts_cut(PAGE, node.now));
    node.policy.on_visit(PAGE, node.now);
    assert_eq!(node.wait(PARTS, 1000 * MS), None);
    assert!(node.policy.outlasts_cut(PAGE, node.now));
    node.now = node.now + MEMORY;
    assert!(node.wait(PARTS, 1000 * MS).is_some());
}
