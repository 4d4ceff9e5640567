mod common;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use common::{PAGE, pages, window};
use tessellate_sys::{Cause, HUGE_PAGE_SIZE, PageFault, PartialCopy, Window};
use tessellate_types::{Access, Addr, PAGE_SIZE, Prot, Span, WINDOW};

fn fault(addr: Addr, access: Access, cause: Cause) -> PageFault {
    PageFault { addr, access, fetch: false, cause }
}

fn nth_page(span: Span, index: u64) -> Span {
    Span::at(span.start + index * PAGE_SIZE, PAGE_SIZE)
}

#[test]
fn a_second_window_is_refused() {
    window();
    assert!(Window::reserve().err().unwrap().contains("something is there already"));
}

#[test]
fn a_copy_says_how_far_it_got() {
    let span = pages(2, Prot::READ_WRITE);
    let second = span.start + PAGE_SIZE;
    window().install(span.start, &[7; PAGE], true);

    let mut bytes = [0; 300];
    let stop = |access| Err(PartialCopy { done: 100, fault: fault(second, access, Cause::Absent) });
    assert_eq!(window().try_read(second - 100, &mut bytes), stop(Access::Read));
    assert_eq!(bytes[..100], [7; 100]);

    window().install(second, &[8; PAGE], false);
    assert_eq!(window().try_write(second - 100, &[9; 300]), stop(Access::Write));
    assert_eq!(window().try_load_u32(second - 2), Ok(0x0808_0909));
}

#[test]
fn protection_is_reported_before_presence() {
    let word = pages(1, Prot::READ).start;
    assert_eq!(window().try_load_u32(word), Err(fault(word, Access::Read, Cause::Absent)));
    let denied = Err(fault(word, Access::Write, Cause::Denied));
    assert_eq!(window().try_compare_exchange_u32(word, 0, 1), denied);
}

#[test]
fn compare_exchange_returns_what_it_found() {
    let span = pages(1, Prot::READ_WRITE);
    window().install_zeroes(span, true);
    assert_eq!(window().try_compare_exchange_u32(span.start, 0, 5), Ok(0));
    assert_eq!(window().try_compare_exchange_u32(span.start, 0, 6), Ok(5));
    assert_eq!(window().try_load_u32(span.start), Ok(5));
}

#[test]
fn the_workers_own_memory_is_out_of_reach() {
    let own = AtomicU32::new(1);
    for addr in [Addr(own.as_ptr() as u64), Addr::NULL, Addr(u64::MAX - 1), Addr(1 << 63)] {
        let denied = |access| fault(addr, access, Cause::Denied);
        assert_eq!(window().try_write(addr, &[2; 4]).unwrap_err().fault, denied(Access::Write));
        assert_eq!(window().try_read(addr, &mut [0; 4]).unwrap_err().fault, denied(Access::Read));
        assert_eq!(window().try_compare_exchange_u32(addr, 1, 2), Err(denied(Access::Write)));
        assert_eq!(window().try_load_u32(addr), Err(denied(Access::Read)));
        assert_eq!(window().try_write(addr, &[]), Ok(()));
    }
    assert_eq!(own.load(SeqCst), 1);

    let last = (WINDOW.end - 1).page().span();
    window().set_prot(last, Prot::READ_WRITE).unwrap();
    window().install_zeroes(last, true);
    let stop = PartialCopy { done: 3, fault: fault(WINDOW.end, Access::Write, Cause::Denied) };
    assert_eq!(window().try_write(WINDOW.end - 3, &[1; 8]), Err(stop));
}

#[test]
fn pages_move_in_and_out_whatever_their_protections() {
    let span = pages(131, Prot::NONE);
    for (index, prot) in [(0, Prot::READ), (3, Prot::READ_WRITE), (4, Prot::EXEC), (77, Prot::READ)]
    {
        window().set_prot(nth_page(span, index), prot).unwrap();
    }
    let bytes: Vec<u8> = (0..=span.len()).map(|index| (index % 251) as u8).collect();
    // Messages put page data at any alignment.
    window().install(span.start, &bytes[1..], true);
    window().write_protect(span);
    let mut copy = vec![0; span.len() as usize];
    window().copy_out(span.start, &mut copy);
    assert!(copy == bytes[1..]);

    window().set_prot(span, Prot::READ_WRITE).unwrap();
    for index in 0..131 {
        assert!(window().try_write(nth_page(span, index).start, &[0]).is_err());
    }
    window().drop_pages(span);
    window().install_zeroes(span, true);
    window().copy_out(span.start, &mut copy);
    assert!(copy.iter().all(|&byte| byte == 0));
}

#[test]
#[should_panic(expected = "cannot copy out")]
fn an_absent_page_is_never_copied_out_as_zeroes() {
    window().copy_out(pages(1, Prot::NONE).start, &mut [0; PAGE]);
}

#[test]
#[should_panic(expected = "cannot install")]
fn a_page_cannot_be_installed_twice() {
    let span = pages(1, Prot::READ);
    window().install_zeroes(span, false);
    window().install_zeroes(span, false);
}

#[test]
fn a_batch_drops_exactly_its_spans() {
    let span = pages(3000, Prot::READ);
    let huge = pages(1 << 20, Prot::READ);
    window().install_zeroes(span, false);
    window().install_zeroes(nth_page(huge, (1 << 20) - 1), false);
    let mut batch: Vec<_> = (0..3000).step_by(2).map(|index| nth_page(span, index)).collect();
    batch.insert(1100, huge);
    window().drop_many(&batch);
    for index in 0..3000 {
        assert_eq!(window().try_load_u32(nth_page(span, index).start).is_ok(), index % 2 == 1);
    }
    assert!(window().try_load_u32(huge.end - 4).is_err());
}

#[test]
fn no_store_is_lost_while_a_page_is_given_up_and_brought_back() {
    let span = pages(1, Prot::READ_WRITE);
    window().install_zeroes(span, true);
    let stop = AtomicBool::new(false);
    let count = |word| {
        let mut stored = 0;
        while !stop.load(SeqCst) {
            if let Ok(found) = window().try_compare_exchange_u32(word, stored, stored + 1) {
                assert_eq!(found, stored);
                stored += 1;
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| count(span.start));
        scope.spawn(|| count(span.end - 4));
        let mut page = [0; PAGE];
        for round in 0..5000 {
            window().write_protect(span);
            window().set_prot(span, [Prot::NONE, Prot::READ_WRITE][round % 2]).unwrap();
            window().copy_out(span.start, &mut page);
            window().drop_pages(span);
            window().install(span.start, &page, true);
            window().set_prot(span, Prot::READ_WRITE).unwrap();
        }
        stop.store(true, SeqCst);
    });
}

/// Present and writable, and aligned for a huge frame.
fn huge_block() -> Span {
    let room = pages(2 * HUGE_PAGE_SIZE / PAGE_SIZE, Prot::READ_WRITE);
    let block = Span::at(Addr(room.start.0.next_multiple_of(HUGE_PAGE_SIZE)), HUGE_PAGE_SIZE);
    window().install(block.start, &vec![7; HUGE_PAGE_SIZE as usize], true);
    block
}

#[test]
fn a_collapse_never_gives_access_to_a_page() {
    let (block, done) = (huge_block(), AtomicBool::new(false));
    let absent = |page: Span, access| fault(page.start, access, Cause::Absent);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(SeqCst) {
                window().collapse(block.start);
            }
        });
        let changer = scope.spawn(|| {
            for round in 0..300 {
                let page = nth_page(block, round);
                // The change comes before, during or after a collapse.
                let pause = || std::thread::sleep(Duration::from_micros(round * 7));
                pause();
                window().write_protect(page);
                pause();
                let store = window().try_compare_exchange_u32(page.start, 0, 0);
                assert_eq!(store, Err(absent(page, Access::Write)));
                window().unprotect(page);
                pause();
                assert_eq!(window().try_load_u32(page.start), Ok(0x0707_0707));
                window().drop_pages(page);
                pause();
                assert_eq!(window().try_load_u32(page.start), Err(absent(page, Access::Read)));
                window().install(page.start, &[7; PAGE], true);
            }
        });
        let outcome = changer.join();
        done.store(true, SeqCst);
        outcome.unwrap();
    });
}
