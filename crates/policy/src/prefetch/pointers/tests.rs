use std::collections::BTreeSet;

use super::*;

const RECORDS: Addr = Addr(1 << 30);
const RECORD: u64 = 160;
const TASKS: u64 = 20_000;
const WORKERS: u64 = 1000;

/// Four results fill a page of their worker's heap.
fn result(task: u64) -> Addr {
    Addr((1 << 40) + ((task % WORKERS) << 28) + task / WORKERS * 1024)
}

/// Holds the pages of results that have come.
#[derive(Default)]
struct Node(BTreeSet<Page>);

impl Words for Node {
    fn read(&mut self, page: Page) -> Option<[u64; PAGE_WORDS]> {
        let start = page.addr().0.checked_sub(RECORDS.0).filter(|&it| it < TASKS * RECORD)?;
        Some(std::array::from_fn(|nth| match start + nth as u64 * WORD {
            at if at % RECORD == 32 && at < TASKS * RECORD => result(at / RECORD).0,
            _ => u64::MAX,
        }))
    }

    fn may_fetch(&self, addr: Addr) -> bool {
        (1 << 40..1 << 41).contains(&addr.0)
    }

    fn is_away(&mut self, page: Page) -> bool {
        self.may_fetch(page.addr()) && !self.0.contains(&page)
    }
}

/// Returns how many pages are missed, and how many come.
fn collect(tasks: impl Iterator<Item = u64>) -> (usize, usize) {
    let (mut pointers, mut node, mut misses) = (Pointers::default(), Node::default(), 0);
    for task in tasks {
        if node.0.insert(result(task).page()) {
            let record = RECORDS.0 + task * RECORD;
            let registers = Registers {
                rip: 1,
                rsp: u64::MAX,
                rax: u64::MAX,
                rbx: record,
                ..Registers::default()
            };
            let found = pointers.follow(&registers, result(task) + 8, &[], &mut node);
            node.0.extend(found.targets);
            node.0.extend(found.inputs.into_iter().map(Addr::page));
            misses += 1;
        }
    }
    (misses, node.0.len())
}

#[test]
fn the_results_of_a_thousand_workers_take_a_few_misses() {
    let (misses, pages) = collect(0..TASKS);
    assert!(misses < 30 && pages == 5000, "{misses} misses for {pages} pages");
}

#[test]
fn a_thread_that_uses_one_record_in_many_fetches_no_others() {
    let tasks = || (0..TASKS).step_by(33);
    let (misses, pages) = collect(tasks());
    assert!(misses < pages / 10 && pages == tasks().count(), "{misses} for {pages}");
}

#[test]
fn uneven_steps_fetch_nothing() {
    let (misses, pages) = collect((10..140).map(|it| it * it));
    assert_eq!(misses, pages);
}
