//! Code that a program has generated may have `rdpid`, which cannot trap and names a node's own core.
//! It is searched when it can no longer run, and so before the program's status counts.

use tessellate_types::{Addr, Marks, PAGE_SIZE, Prot, Region, USER_SPACE};

use super::layout::STACK_AREA;
use super::limits::terms;
use super::own_regions;
use crate::calls::TermsCall;
use crate::context::Context;

/// With a prefix for its register, less one byte.
const CARRIED: usize = 4;
/// So many bytes on either side show whether a match is in code.
const CONTEXT: usize = 512;

/// For when the program ends.
pub fn check_all_code(cx: &mut Context) {
    if could_mislead(cx) {
        let all = own_regions(cx.machine, USER_SPACE);
        check_code(cx, &all);
    }
}

/// These regions are about to go, or to lose the right to run.
pub fn check_code(cx: &mut Context, regions: &[Region]) {
    // Any bytes turn up in data.
    let is_data = |it: &Region| it.mapping.marks.has_any(Marks::DATA) || STACK_AREA.covers(it.span);
    let code = regions.iter().filter(|it| it.mapping.may_have_generated_code() && !is_data(it));
    let mut code = Vec::from_iter(code);
    if code.is_empty() || !could_mislead(cx) {
        return;
    }
    // Some runtimes let all of their heap run, and most jobs have only a part of a machine.
    if !terms(cx, TermsCall::Look).has_pinned {
        code.retain(|it| !it.mapping.prot.covers(Prot::WRITE));
    }
    let (mut tail, mut end) = (Vec::new(), Addr::NULL);
    for region in code {
        if is_kernels(cx, region) {
            continue;
        }
        for piece in cx.machine.maybe_touched(region.span) {
            for (start, bytes) in cx.machine.read_touched(piece).unwrap_or_default() {
                let joined = [if start == end { &tail[..] } else { &[] }, &bytes].concat();
                if has_rdpid(&joined) {
                    cx.machine.halt(
                        "the program has generated code with the instruction rdpid, which names a \
                         node's own core: give the job whole machines, and pin no thread",
                    );
                }
                tail = joined[joined.len().saturating_sub(CARRIED)..].to_vec();
                end = start + bytes.len() as u64;
            }
        }
    }
}

/// An adopted program has a copy of its kernel's vDSO, whose entries have been made to lead to ours.
fn is_kernels(cx: &mut Context, region: &Region) -> bool {
    const NAME: &[u8] = b"linux-vdso.so";
    let head = cx.machine.read_bytes(region.span.start, PAGE_SIZE as usize).unwrap_or_default();
    head.starts_with(b"\x7fELF") && head.windows(NAME.len()).any(|it| it == NAME)
}

fn could_mislead(cx: &mut Context) -> bool {
    cx.machine.has_unknown_core() || terms(cx, TermsCall::Look).has_pinned
}

fn has_rdpid(code: &[u8]) -> bool {
    (0..code.len()).any(|at| {
        matches!(
            code[at..],
            [0xf3, 0x0f, 0xc7, 0xf8..=0xff, ..]
                | [0xf3, 0x41 | 0x48 | 0x49, 0x0f, 0xc7, 0xf8..=0xff, ..]
        ) && !is_noise(&code[at.saturating_sub(CONTEXT)..code.len().min(at + CONTEXT)])
    })
}

/// Zeroes, the commonest prefix and padding are about one in a hundred of random bytes, and far more of code.
fn is_noise(bytes: &[u8]) -> bool {
    bytes.iter().filter(|it| [0x00, 0x48, 0xcc].contains(it)).count() < bytes.len() / 20
}
