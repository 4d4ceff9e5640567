use super::*;

const WORD: Addr = Addr(0x7028);
const MS: Duration = Duration::from_millis(1);

/// The page comes twenty times, and is missed `away` after it leaves. Returns when it last came.
fn visit_often(it: &mut Contention, away: Duration, is_spinning: bool) -> JobTime {
    let (page, mut now) = (WORD.page(), JobTime(0));
    for _ in 0..20 {
        now = now + 50 * MS;
        it.on_taken(page.extent(), page.as_set(), now);
        now = now + away;
        it.on_miss(page, (!is_spinning).then_some(now), now);
        it.on_resume(page, Access::Write, now);
    }
    now
}

fn hold(it: &mut Contention, now: JobTime, value: u32) -> Duration {
    it.hold(WORD.page().extent(), WORD.page().as_set(), now, |_| value)
}

#[test]
fn only_a_page_in_constant_use_stays_long() {
    let residence = |away, is_spinning| {
        let mut it = Contention::default();
        let now = visit_often(&mut it, away, is_spinning);
        assert_eq!(it.hot_pages(WORD.page().extent()), WORD.page().as_set());
        hold(&mut it, now, FREE)
    };
    assert_eq!(residence(MS / 50, false), LONGEST_RESIDENCE);
    assert_eq!(residence(5 * MS, false), SHORTEST_RESIDENCE);
    assert_eq!(residence(MS / 50, true), SHORTEST_RESIDENCE);
}

#[test]
fn threads_that_sleep_on_its_mutex_as_it_leaves_are_using_it() {
    let residence = |slept_before: Duration| {
        let (mut it, page, mut now) = (Contention::default(), WORD.page(), JobTime(0));
        for _ in 0..20 {
            it.on_wait(WORD, CONTENDED, now + (45 * MS - slept_before));
            it.on_taken(page.extent(), page.as_set(), now + 45 * MS);
            now = now + 50 * MS;
            it.on_miss(page, Some(now), now);
            it.on_resume(page, Access::Write, now);
        }
        hold(&mut it, now, FREE)
    };
    assert_eq!([MS / 50, MS].map(residence), [LONGEST_RESIDENCE, SHORTEST_RESIDENCE]);
}

/// A thread uses four pages in turn, with `work` between them. Each takes 2 ms to come, and leaves
/// while it waits for the next.
fn residence_in_a_loop(work: Duration) -> Duration {
    let (mut it, mut streak, mut now) = (Contention::default(), Streak::default(), JobTime(0));
    let mut last = Page(0);
    for page in (0..4).map(|n| Page(WORD.page().0 + n)).cycle().take(81) {
        now = now + work;
        it.on_miss(page, Some(streak.on_miss(page, now)), now);
        it.on_taken(last.extent(), last.as_set(), now + MS);
        (now, last) = (now + 2 * MS, page);
        streak.on_arrival(page, now);
        it.on_resume(page, Access::Write, now);
    }
    hold(&mut it, now, FREE)
}

#[test]
fn a_thread_that_does_nothing_but_go_round_some_pages_gets_to_have_them_all() {
    assert_eq!(residence_in_a_loop(MS / 100), LONGEST_RESIDENCE);
    assert_eq!(residence_in_a_loop(MS), SHORTEST_RESIDENCE);
}

#[test]
fn handing_a_page_from_thread_to_thread_does_not_keep_it_for_ever() {
    let mut it = Contention::default();
    let came = visit_often(&mut it, 5 * MS, false);
    it.on_resume(WORD.page(), Access::Write, came + MS);
    assert_eq!(hold(&mut it, came + MS, FREE), SHORTEST_RESIDENCE);
    it.on_resume(WORD.page(), Access::Write, came + LONGEST_RESIDENCE);
    assert_eq!(hold(&mut it, came + LONGEST_RESIDENCE, FREE), Duration::ZERO);
}

#[test]
fn a_page_waits_only_for_a_mutex_that_was_locked_here() {
    let mut it = Contention::default();
    let later = visit_often(&mut it, 5 * MS, false) + MS;
    it.on_wait(WORD, CONTENDED, later);
    assert!(hold(&mut it, later, CONTENDED).is_zero());
    assert!(it.on_wake(WORD, |_| FREE));
    assert!(hold(&mut it, later, FREE).is_zero());
    assert!(!hold(&mut it, later, CONTENDED).is_zero());
}

#[test]
fn waits_in_vain_are_not_repeated_for_long() {
    let mut it = Contention::default();
    let mut now = visit_often(&mut it, 5 * MS, false) + MS;
    it.on_wait(WORD, CONTENDED, now);
    for _ in 0..MOST_VAIN_WAITS {
        assert!(it.has_hot_mutex(WORD.page()));
        it.on_wake(WORD, |_| FREE);
        assert!(!hold(&mut it, now, CONTENDED).is_zero());
        now = now + LONGEST_SECTION;
        assert!(hold(&mut it, now, CONTENDED).is_zero());
    }
    it.on_wait(WORD, CONTENDED, now + (COOLED - MS));
    assert!(!it.has_hot_mutex(WORD.page()));
    it.on_wait(WORD, CONTENDED, now + COOLED);
    assert!(it.has_hot_mutex(WORD.page()));
}

#[test]
fn a_flood_of_other_misses_does_not_hide_a_hot_page() {
    let mut it = Contention::default();
    let now = visit_often(&mut it, MS, false);
    (1000..2000).for_each(|page| it.on_miss(Page(page), None, now + MS));
    assert_eq!(it.hot_pages(WORD.page().extent()), WORD.page().as_set());
    assert_eq!(it.records.len(), TRACKED_PAGES);
}

#[test]
fn each_of_several_words_that_are_woken_in_turn_gets_fair_wakes() {
    for words in 1..=16 {
        let (mut it, mut was_fair) = (Contention::default(), vec![false; words]);
        for word in (0..words).cycle().take(words * usize::from(LOCAL_WAKES_IN_A_ROW)) {
            was_fair[word] |= !it.may_wake_locally();
        }
        assert!(!was_fair.contains(&false), "one of {words} words would starve its waiters");
    }
}

#[test]
fn a_page_waits_a_little_for_a_thread_that_was_woken_to_take_its_mutex() {
    let mut it = Contention::default();
    let woken = visit_often(&mut it, 5 * MS, false) + MS;
    it.on_wait(WORD, CONTENDED, woken);
    it.on_wake(WORD, |_| FREE);
    it.on_handover(WORD, woken);
    assert!(!hold(&mut it, woken + MS, FREE).is_zero());
    assert!(hold(&mut it, woken + 3 * MS, FREE).is_zero());
    it.on_wake(WORD, |_| FREE);
    assert!(hold(&mut it, woken + MS, FREE).is_zero());
}
