use super::*;

const WORD: Addr = Addr(0x7028);
const DATA: Page = Page(0x99);

fn turn(it: &mut Sections<i32>) -> Escort<i32> {
    it.on_miss(WORD.page());
    it.on_arrival(WORD, JobTime(0)).unwrap()
}

#[test]
fn what_a_section_has_missed_comes_with_its_mutex_once_a_turn_and_not_for_ever() {
    let mut it = Sections::default();
    it.on_use(WORD, JobTime(0));
    it.on_miss_inside(WORD, DATA, Access::Write);
    it.on_miss_inside(WORD, DATA, Access::Read);
    it.on_miss_inside(WORD, WORD.page(), Access::Write);
    for _ in 0..TURNS_ON_TRUST {
        assert_eq!(turn(&mut it).pages[..], [(DATA, Access::Write)]);
        assert_eq!(it.on_arrival(WORD, JobTime(0)), None);
    }
    assert!(turn(&mut it).pages.is_empty());
}

#[test]
fn a_file_is_asked_for_only_if_it_was_written_in_the_last_turn() {
    let mut it = Sections::default();
    it.on_use(WORD, JobTime(0));
    it.on_write_inside(WORD, 3);
    assert_eq!([turn(&mut it).file, turn(&mut it).file], [Some(3), None]);
}

#[test]
fn only_the_latest_mutexes_are_remembered() {
    let mut it = Sections::<i32>::default();
    (0..100).for_each(|n| it.on_use(WORD + n % 50 * 40, JobTime(0)));
    assert_eq!(it.words(JobTime(0))[..], [46, 47, 48, 49].map(|n| WORD + n * 40));
    assert!(it.words(JobTime(0) + COOLED).is_empty());
}
