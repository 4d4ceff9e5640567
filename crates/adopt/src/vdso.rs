//! Turns the kernel's vDSO into a way to ours.
//!
//! The process has already noted where its functions are, and they read a page that only that kernel
//! keeps up to date. So in the job's copy each begins with a jump, to code in the place of that page.

use anyhow::{Context, Result};
use elf::ElfBytes;
use elf::endian::LittleEndian;
use tessellate_sys::vdso;
use tessellate_types::{Addr, Span};

use crate::layout::Layout;
use crate::{Original, Pages};

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const JUMP: u8 = 0xe9;
const JUMP_LEN: u64 = 5;
const MOVE_TO_EAX: u8 = 0xb8;
const RETURN: u8 = 0xc3;
/// A stack may lie in a heap, of which only this much is searched.
const DEEPEST_HANDLER: u64 = 8 << 20;
/// How a signal frame shows 64-bit code's segments: `cs`, `gs`, `fs` and `ss`.
const SEGMENTS: u64 = 0x002b_0000_0000_0033;

/// Whether a signal frame on this stack, or on one that it leads to, goes back into the middle of
/// the kernel's code. That would read the page that the job lacks.
pub fn is_returned_to(original: &Original, layout: &Layout, stack: Addr) -> Result<bool> {
    let (mut tops, mut searched) = (vec![stack], Vec::<Span>::new());
    while let Some(top) = tops.pop() {
        let mut areas = layout.areas.iter().map(|area| area.region.span);
        let Some(area) = areas.find(|span| span.contains(top)) else { continue };
        if searched.iter().any(|span| span.contains(top)) {
            continue;
        }
        let live = Span { start: Addr(top.0 & !7), end: area.end.min(top + DEEPEST_HANDLER) };
        searched.push(live);
        let bytes = original.read(live)?;
        let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it)));
        for &[rsp, rip, _flags, _] in words.array_windows().filter(|it| it[3] == SEGMENTS) {
            if original.vdso.contains(Addr(rip)) {
                return Ok(true);
            }
            tops.push(Addr(rsp));
        }
    }
    Ok(false)
}

pub fn replace(original: &Original, layout: &mut Layout, pages: &mut Pages) -> Result<()> {
    let page = (original.vdso.start - 1).page();
    layout.add_code(page.span()).context("its vDSO has been moved")?;
    let theirs = original.read(original.vdso)?;
    let symbols = ElfBytes::<LittleEndian>::minimal_parse(&theirs)?.dynamic_symbol_table()?;
    let (symbols, names) = symbols.context("its vDSO has no symbols")?;

    let mut code = vdso::image().to_vec();
    for symbol in symbols {
        let Some(name) = names.get(symbol.st_name as usize)?.strip_prefix("__vdso_") else {
            continue;
        };
        let offset = vdso::offset_of(name).unwrap_or_else(|| {
            let offset = code.len();
            code.extend(stub(name));
            offset
        });
        let at = original.vdso.start + symbol.st_value;
        let distance = (page.addr().0 + offset as u64).wrapping_sub((at + JUMP_LEN).0) as u32;
        pages.patch(at, &[&[JUMP][..], &distance.to_le_bytes()].concat())?;
    }
    pages.put(page, code);
    Ok(())
}

/// Makes the system call that a function is short for.
fn stub(function: &str) -> Vec<u8> {
    let (value, call) = match function {
        "clock_getres" => (libc::SYS_clock_getres as i32, &SYSCALL[..]),
        "getcpu" => (libc::SYS_getcpu as i32, &SYSCALL[..]),
        "getrandom" => (libc::SYS_getrandom as i32, &SYSCALL[..]),
        _ => (-libc::ENOSYS, &[][..]),
    };
    [&[MOVE_TO_EAX][..], &value.to_le_bytes(), call, &[RETURN]].concat()
}
