//! Turns the kernel's vDSO into a way to ours.
//!
//! The process has already noted where its functions are, and they read a page that only that kernel
//! keeps up to date. So in the job's copy each begins with a jump, to our code. That lies between them if
//! it fits, where unwinders look, or else in the place of that page.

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
/// The start of an `.eh_frame_hdr` that gives only the distance to its `.eh_frame`.
const INDEX_WITHOUT_TABLE: [u8; 4] = [1, 0x1b, 0xff, 0xff];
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
    let elf = ElfBytes::<LittleEndian>::minimal_parse(&theirs)?;
    let symbols = elf.dynamic_symbol_table()?;
    let (symbols, names) = symbols.context("its vDSO has no symbols")?;

    let entries = Vec::from_iter(symbols.iter().map(|it| it.st_value));
    let image = embed(&elf, &entries, original.vdso.start, pages)?.unwrap_or(page.addr());
    let mut code = vdso::image().to_vec();
    for symbol in symbols {
        let Some(name) = names.get(symbol.st_name as usize)?.strip_prefix("__vdso_") else {
            continue;
        };
        let target = vdso::offset_of(name).map(|it| image + it as u64).unwrap_or_else(|| {
            let offset = code.len();
            code.extend(stub(name));
            page.addr() + offset as u64
        });
        let at = original.vdso.start + symbol.st_value;
        let distance = target.0.wrapping_sub((at + JUMP_LEN).0) as u32;
        pages.patch(at, &[&[JUMP][..], &distance.to_le_bytes()].concat())?;
    }
    pages.put(page, code);
    Ok(())
}

/// Puts our code and unwind table in the place of the kernel's. Returns where that image would begin.
fn embed(
    elf: &ElfBytes<LittleEndian>,
    entries: &[u64],
    base: Addr,
    pages: &mut Pages,
) -> Result<Option<Addr>> {
    let section = |name| elf.section_header_by_name(name);
    let Some((text, index)) = section(".text")?.zip(section(".eh_frame_hdr")?) else {
        return Ok(None);
    };
    let [code, frames] = vdso::code_and_frames();
    let (ours, text) = (&vdso::image()[code..], text.sh_offset..text.sh_offset + text.sh_size);
    let is_free = |&start: &u64| {
        let end = start + ours.len() as u64;
        text.contains(&start)
            && end <= text.end
            && entries.iter().all(|&it| it + JUMP_LEN <= start || end <= it)
    };
    let mut places = entries
        .iter()
        .map(|it| it + JUMP_LEN)
        .chain([text.start])
        .map(|it| it.next_multiple_of(16));
    let Some(place) = places.find(is_free) else { return Ok(None) };
    pages.patch(base + place, ours)?;
    let distance = (place + (frames - code) as u64).wrapping_sub(index.sh_offset + 4) as u32;
    pages.patch(
        base + index.sh_offset,
        [INDEX_WITHOUT_TABLE, distance.to_le_bytes()].as_flattened(),
    )?;
    Ok(Some(base + place - code as u64))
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
