use tessellate_types::{Access, PageSet};

use super::*;

const PAGE: Page = Page(7);
const MS: Duration = Duration::from_millis(1);

struct Node {
    policy: Splitting,
    now: JobTime,
}

impl Node {
    fn new() -> Node {
        Node { policy: Splitting::default(), now: JobTime(0) + 1000 * MS }
    }

    /// One thread waits this much in each millisecond. Returns how many it took to get a verdict.
    fn wait(
        &mut self,
        judge: fn(&mut Splitting, Page, Duration, JobTime) -> bool,
        waited: Duration,
    ) -> Option<u32> {
        (1..900).find(|_| {
            self.now = self.now + MS;
            judge(&mut self.policy, PAGE, waited, self.now)
        })
    }

    /// Returns how long it fought first, and the term.
    fn fight_and_split(&mut self) -> (u32, Duration) {
        let fought = self.wait(Splitting::on_page_wait, MS).expect("it should be split");
        self.policy.on_found_split(PAGE, self.now);
        (fought, self.policy.begin_trial(PAGE, self.now))
    }
}

#[test]
fn a_page_that_costs_little_is_never_split() {
    assert_eq!(Node::new().wait(Splitting::on_page_wait, MS / 25), None);
    assert!(!Node::new().policy.on_page_wait(PAGE, 5000 * MS, JobTime(0) + 9000 * MS));
}

#[test]
fn trials_of_a_truly_shared_page_become_ever_rarer() {
    let mut node = Node::new();
    let fights = [(); 4].map(|()| {
        let (fought, _) = node.fight_and_split();
        assert!(node.wait(Splitting::on_part_wait, MS).is_some_and(|lasted| lasted < 40));
        fought
    });
    assert_eq!(fights, [9, 17, 34, 68]);
}

#[test]
fn a_page_that_is_better_split_gets_ever_longer_terms() {
    let mut node = Node::new();
    let terms = [(); 5].map(|()| {
        let (_, term) = node.fight_and_split();
        assert_eq!(node.wait(Splitting::on_part_wait, MS / 3), None);
        term.as_secs()
    });
    assert_eq!(terms, [1, 2, 4, 8, 8]);
}

#[test]
fn parts_that_move_travel_together_and_a_private_one_stays() {
    let (mut used, now) = (PartUse::default(), JobTime(0));
    let [mutex, data, private] = [3, 9, 20].map(PageSet::single);
    for parts in [mutex, data, private, mutex, data] {
        used.on_miss(parts, Access::Write, now);
    }
    assert_eq!(used.on_miss(mutex, Access::Write, now), (mutex | data, true));
    assert_eq!(used.withheld(now), private);
    assert_eq!(used.withheld(now + 100 * MS), mutex | data | private);
}

#[test]
fn first_uses_run_ahead() {
    let (mut used, now) = (PartUse::default(), JobTime(0));
    let mut store = |slot| used.on_miss(PageSet::single(slot), Access::Write, now).0.count();
    assert_eq!([8, 9, 11, 15, 40].map(&mut store), [1, 2, 4, 8, 1]);
    used.on_installed(PageSet::run(0..60));
    assert_eq!(used.on_miss(PageSet::single(0), Access::Read, now).0, PageSet::run(60..64));
}
