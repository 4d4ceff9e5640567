//! Says which mapping an address is in, and where the program called a library from.

use tessellate_figures::{Area, Place};
use tessellate_types::{Addr, Backing, FileId, PAGE_SIZE, Prot, Span};

use crate::memory::Memory;

/// The loader maps the program before anything else, and somewhere in here.
const PROGRAM: FileId = FileId(0);
const PROGRAM_AREA: Span = Span { start: Addr(1 << 20), end: Addr(6 << 40) };
/// How far up a stack a return address is looked for.
const STACK_BYTES: u64 = 512;

/// `stack` is the waiting thread's.
pub fn place(memory: &Memory, addr: Addr, stack: Addr) -> Place {
    let area = memory.cached_mappings.region(addr).map_or(Area::Unknown, |region| {
        match region.mapping.advanced(addr - region.span.start).backing {
            Backing::File { file, offset } => Area::File { file, offset },
            Backing::Zeroes if region.span.contains(stack) => Area::Stack(region.span),
            Backing::Zeroes => Area::Anonymous(region.span),
        }
    });
    Place { addr, area }
}

/// A guess, since there are no frame pointers to follow: the nearest word of the stack that points
/// just after a call in the program's code. No other word leaves this function.
pub fn caller(memory: &Memory, code: Place, stack: Addr) -> Option<Place> {
    if is_in_program(code) {
        return None;
    }
    let mut bytes = [0; STACK_BYTES as usize];
    let (near, far) =
        bytes.split_at_mut(STACK_BYTES.min(PAGE_SIZE - stack.offset_in_page()) as usize);
    memory.cached_mappings.region(stack)?;
    memory.window.try_read(stack, near).ok()?;
    // The next page may be on another node, or beyond the stack's end.
    let next = stack + near.len() as u64;
    let _ = memory.cached_mappings.region(next).map(|_| memory.window.try_read(next, far));
    let words = bytes.as_chunks().0.iter().map(|&word| Addr(u64::from_ne_bytes(word)));
    let returns = words.filter(|&word| PROGRAM_AREA.contains(word) && follows_call(memory, word));
    returns.map(|word| place(memory, word - 1, stack)).find(|&it| is_in_program(it))
}

fn is_in_program(place: Place) -> bool {
    matches!(place.area, Area::File { file: PROGRAM, .. })
}

fn follows_call(memory: &Memory, addr: Addr) -> bool {
    let mut code = [0; 6];
    memory.cached_mappings.region(addr).is_some_and(|region| region.mapping.prot.covers(Prot::EXEC))
        && memory.window.try_read(addr - code.len() as u64, &mut code).is_ok()
        && matches!(code, [_, 0xe8, ..] | [0xff, 0x15, ..] | [.., 0xff, 0xd0..=0xd7])
}
