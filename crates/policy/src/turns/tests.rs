use super::*;

const US: Duration = Duration::from_micros(1);
const CROWD: Crowd = Crowd { threads: 1024, cores: 8 };

/// Each miss takes 10 ms, so turns pay below about 80 us of work, which may seem to be 480.
fn evidence(locks: u64, stride: u64, worked: Duration) -> Option<Evidence> {
    let mut evidence = Evidence::default();
    let begins = (0..2000).any(|nth| {
        let lock = Addr(1 << 30) + nth * 7919 % locks * stride;
        evidence.on_miss(Sample { lock, worked, took: 10_000 * US }, CROWD, JobTime(nth))
    });
    begins.then_some(evidence)
}

#[test]
fn turns_need_little_work_and_many_locks_in_few_pages() {
    let begins = |(locks, stride, us)| evidence(locks, stride, us * US).is_some();
    assert!(begins((1024, 64, 20)));
    let others = [(1024, 64, 600), (4, 64, 20), (100, PAGE, 20), (1 << 24, 64, 20)];
    assert_eq!(others.map(begins), [false; 4]);
}

const PAGE: u64 = tessellate_types::PAGE_SIZE;

#[test]
fn a_turn_ends_when_its_node_is_idle_and_pays_only_if_it_beats_misses() {
    let end = |changed: fn(u32) -> u32, has_missed| {
        let mut turn = evidence(1024, 64, US).unwrap().begin_turn(JobTime(0));
        let verdict = |ms| {
            let look = Look {
                changed_lines: changed(ms),
                used_lines: 1024,
                is_fetching: ms < 2,
                has_missed,
            };
            turn.on_look(look, JobTime(0) + ms * POLL).map(|it| (ms, it))
        };
        (1..).find_map(verdict).unwrap()
    };
    assert_eq!(end(|_| 900, false), (50, Verdict::Paid));
    assert_eq!(end(|_| 200, false), (50, Verdict::Narrow(50 * POLL)));
    assert_eq!(end(|ms| if ms <= 10 { 400 } else { 0 }, false), (17, Verdict::Paid));
    assert_eq!(end(|_| 5, false), (50, Verdict::Lost(50 * POLL)));
    assert_eq!(end(|_| 5, true), (400, Verdict::Lost(400 * POLL)));
}

#[test]
fn nodes_take_turns_in_order_until_three_in_a_row_have_lost() {
    let (mut queue, lost) = (Queue::default(), Verdict::Lost(US));
    assert_eq!(queue.on_ask(0), Next::Turn(0));
    assert!((1..7).all(|node| queue.on_ask(node) == Next::Nothing));
    let nexts = [lost, Verdict::Paid, lost, lost].map(|it| queue.on_done(it));
    assert_eq!(nexts, [1, 2, 3, 4].map(Next::Turn));
    assert_eq!(queue.on_done(lost), Next::End(3 * US, vec![5, 6]));
    (0..3).for_each(|_| _ = queue.on_done(Verdict::Paid));
    assert_eq!([lost; 3].map(|it| queue.on_done(it))[2], Next::End(Duration::ZERO, vec![]));
    assert_eq!(queue.on_ask(0), Next::Turn(0));
    assert_eq!(queue.on_done(Verdict::Narrow(MEMORY)), Next::End(MEMORY, vec![]));
}

#[test]
fn a_thread_that_releases_a_lock_takes_none() {
    let takes = |code: &[u8], rax| {
        takes_lock(code, &std::array::from_fn(|nth| if nth == 0 { rax } else { 1 }))
    };
    let (exchange, decrement, compare) =
        ([0x87, 0x07, 0x90, 0x90], [0xf0, 0xff, 0x0f, 0x90], [0xf0, 0x0f, 0xb1, 0x17]);
    assert!(takes(&exchange, 1) && takes(&compare, 0));
    assert!(!takes(&exchange, 0) && !takes(&decrement, 1));
    assert!(!takes(&[0xf0, 0x48, 0x0f, 0xc1, 0x07], 1));
}
