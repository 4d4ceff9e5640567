//! Two changes to how a program calls its libraries, which keep unrelated data out of each other's
//! pages. Both leave it as a different linker or allocator might have.
//!
//! - Every call into a library reads a *jump slot*, and linkers put those in the same page as the
//!   first global variables. If one of those is a lock or a counter, each store to it stops every
//!   library call on every other node. So the slots move to a page of their own.
//! - glibc's `malloc` packs blocks end to end, so a thread's scratch space can share a page with the end of
//!   a table that everybody reads. So ours takes its place: see [`allocator`].
//!
//! A slot is reached through its stub and its relocation, so those are rewritten. A program that
//! discards its own code gets the old stubs back from the file, so each old slot leads to the new.

mod allocator;
mod glibc;
mod imports;

pub(crate) use allocator::{add_allocator, expect_glibc};
use imports::{Import, JUMP_LEN, jump_via};
use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Span};

use super::elf::Elf;
use crate::{Errno, Machine, Place};

const WORD: u64 = 8;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Relink {
    pub move_jump_slots: bool,
    pub add_allocator: bool,
}

impl Relink {
    pub const ALL: Relink = Relink { move_jump_slots: true, add_allocator: true };

    /// Changes a program that has just been mapped, and returns where it now ends.
    pub(super) fn apply(
        self,
        machine: &mut dyn Machine,
        elf: &Elf,
        bias: u64,
    ) -> Result<Addr, Errno> {
        let end = elf.extent.end + bias;
        let is_in_reach = elf.extent.len() < i32::MAX as u64 / 2;
        if !self.move_jump_slots || !is_in_reach {
            return Ok(end);
        }
        // A file that cannot be read this way is for the dynamic linker to complain about.
        let imports = imports::find(machine, elf, bias).unwrap_or_default();
        if imports.is_empty() {
            return Ok(end);
        }

        // After a gap, so that running off the end of the variables cannot reach them.
        let detours = Span::at(end + PAGE_SIZE, imports.len() as u64 * JUMP_LEN).page_aligned();
        let slots = Span::at(detours.end, imports.len() as u64 * WORD).page_aligned();
        let added = Span { start: detours.start, end: slots.end };
        machine.map(
            Place::Vacant(added.start),
            added.len(),
            Mapping::anonymous(Prot::READ_WRITE),
        )?;

        let mut edits = Vec::new();
        for (index, import) in (0..).zip(&imports) {
            let (slot, detour) = (slots.start + index * WORD, detours.start + index * JUMP_LEN);
            edits.extend(move_slot(import, slot, detour, bias));
        }
        overwrite(machine, Span { start: elf.extent.start + bias, end }, &edits)?;
        machine.protect(detours, Prot(Prot::READ.0 | Prot::EXEC.0))?;
        Ok(added.end)
    }
}

type Edit = (Addr, Vec<u8>);

fn move_slot(import: &Import, to: Addr, detour: Addr, bias: u64) -> [Edit; 5] {
    [
        (to, import.unbound.to_le_bytes().into()),
        (import.relocation, (to - bias).0.to_le_bytes().into()),
        (import.slot, detour.0.to_le_bytes().into()),
        (import.stub, jump_via(import.stub, to).into()),
        (detour, jump_via(detour, to).into()),
    ]
}

/// Makes the edits, whatever the protections in `program`.
fn overwrite(machine: &mut dyn Machine, program: Span, edits: &[Edit]) -> Result<(), Errno> {
    let regions = machine.regions(program);
    regions.iter().try_for_each(|region| machine.protect(region.span, Prot::READ_WRITE))?;
    edits.iter().try_for_each(|(at, bytes)| machine.write(*at, bytes))?;
    regions.iter().try_for_each(|region| machine.protect(region.span, region.mapping.prot))
}
