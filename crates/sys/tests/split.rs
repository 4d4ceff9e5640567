//! The table of split pages, as the runtime's own accesses see it.

mod common;

use common::{PAGE, pages, window};
use tessellate_sys::{Cause, PageFault, PartialCopy};
use tessellate_types::{Access, Addr, Prot, Span};

fn split_page() -> Span {
    let span = pages(1, Prot::READ_WRITE);
    window().split().add(span.start.page()).unwrap();
    span
}

fn fault(addr: Addr, access: Access, cause: Cause) -> PageFault {
    PageFault { addr, access, fetch: false, cause }
}

#[test]
fn each_part_has_its_own_permission() {
    let (split, word) = (window().split(), split_page().start + 64);
    let miss = |addr, len, access| fault(addr, access, Cause::Parts { len });
    split.write(word, &7_u64.to_le_bytes());
    assert_eq!(window().try_load_u32(word), Err(miss(word, 4, Access::Read)));

    split.allow(Span::at(word, 1), Access::Read);
    assert_eq!(window().try_load_u32(word), Ok(7));
    assert_eq!(window().try_load_u32(word + 5), Err(miss(word + 5, 4, Access::Read)));
    assert_eq!(window().try_compare_exchange_u32(word, 7, 8), Err(miss(word, 4, Access::Write)));

    split.allow(Span::at(word, 8), Access::Write);
    assert_eq!(window().try_compare_exchange_u32(word, 7, 8), Ok(7));
    split.revoke(&[Span::at(word, 8)], Some(Access::Read));
    assert_eq!(window().try_write(word, &[9]).unwrap_err().fault, miss(word, 1, Access::Write));
    assert_eq!(window().try_load_u32(word), Ok(8));
    split.revoke(&[Span::at(word, 8)], None);
    assert_eq!(window().try_load_u32(word), Err(miss(word, 4, Access::Read)));
}

#[test]
fn a_copy_passes_through_whole_and_split_pages() {
    let span = pages(3, Prot::READ_WRITE);
    let (split, middle) = (window().split(), (span.start + PAGE as u64).page());
    window().install_zeroes(span, true);
    window().drop_pages(middle.span());
    split.add(middle).unwrap();
    let bytes: Vec<u8> = (0..2 * PAGE).map(|at| (at % 251) as u8).collect();

    let fault = fault(middle.addr(), Access::Write, Cause::Parts { len: PAGE as u16 });
    let stop = PartialCopy { done: PAGE - 3, fault };
    assert_eq!(window().try_write(span.start + 3, &bytes), Err(stop));
    split.allow(middle.span(), Access::Write);
    window().try_write(span.start + 3, &bytes).unwrap();

    let mut copy = vec![0; bytes.len()];
    window().try_read(span.start + 3, &mut copy).unwrap();
    assert_eq!(copy, bytes);
    split.read(middle.addr() + 1, &mut copy[..15]);
    assert_eq!(copy[..15], bytes[PAGE - 2..][..15]);
}

#[test]
fn protection_applies_to_a_shadow() {
    let span = split_page();
    window().split().allow(span, Access::Write);
    window().set_prot(span, Prot::READ).unwrap();
    let denied = fault(span.start, Access::Write, Cause::Denied);
    assert_eq!(window().try_write(span.start, &[1]).unwrap_err().fault, denied);
    window().set_prot(span, Prot::READ_WRITE).unwrap();
    window().try_write(span.start, &[1]).unwrap();
}

#[test]
fn a_page_that_is_split_again_starts_afresh() {
    let (split, span) = (window().split(), split_page());
    split.allow(span, Access::Write);
    window().try_write(span.start, &[1]).unwrap();
    split.remove(span.start.page());
    assert_eq!(window().try_load_u32(span.start).unwrap_err().cause, Cause::Absent);

    split.add(span.start.page()).unwrap();
    assert_eq!(window().try_load_u32(span.start).unwrap_err().cause, Cause::Parts { len: 4 });
    split.allow(span, Access::Read);
    assert_eq!(window().try_load_u32(span.start), Ok(0));
}
