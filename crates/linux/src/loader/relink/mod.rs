//! Two changes to how a program calls its libraries, which keep unrelated data out of each other's
//! pages. Both leave it as a different linker or allocator might have.
//!
//! - Every call into a library reads a *jump slot*, and linkers put those in the same page as the
//!   first global variables. If one of those is a lock or a counter, each store to it stops every
//!   library call on every other node. So the slots move to a page of their own.
//! - `malloc` packs blocks end to end, so a thread's scratch space can share a page with the end of
//!   a table that everybody reads. So large requests are padded by a page.
//!
//! A slot is reached through its stub and its relocation, so those are rewritten. A program that
//! discards its own code gets the old stubs back from the file, so each old slot leads to the new.

mod imports;
mod padding;

use imports::{Import, JUMP_LEN, jump_to, jump_via};
use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Span};

use super::elf::Elf;
use crate::{Errno, Machine, Place};

const WORD: u64 = 8;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Relink {
    pub move_jump_slots: bool,
    pub pad_allocations: bool,
}

impl Relink {
    pub const ALL: Relink = Relink { move_jump_slots: true, pad_allocations: true };

    /// A preloaded library may replace `malloc`. See [`padding`] for why that matters.
    pub(super) fn for_environment(self, env: &[Vec<u8>]) -> Relink {
        let preloads = env.iter().any(|variable| variable.starts_with(b"LD_PRELOAD="));
        Relink { pad_allocations: self.pad_allocations && !preloads, ..self }
    }

    /// Changes a program that has just been mapped, and returns where it now ends.
    pub(super) fn apply(
        self,
        machine: &mut dyn Machine,
        elf: &Elf,
        bias: u64,
    ) -> Result<Addr, Errno> {
        let end = elf.extent.end + bias;
        let is_in_reach = elf.extent.len() < i32::MAX as u64 / 2;
        if !(self.move_jump_slots || self.pad_allocations) || !is_in_reach {
            return Ok(end);
        }
        // A file that cannot be read this way is for the dynamic linker to complain about.
        let imports = imports::find(machine, elf, bias).unwrap_or_default();
        if imports.is_empty() {
            return Ok(end);
        }

        // After a gap, so that running off the end of the variables cannot reach them.
        let thunks = Span::at(end + PAGE_SIZE, PAGE_SIZE);
        let detours = Span::at(thunks.end, imports.len() as u64 * JUMP_LEN).page_aligned();
        let slots = Span::at(detours.end, imports.len() as u64 * WORD).page_aligned();
        let added = Span { start: thunks.start, end: slots.end };
        machine.map(
            Place::Vacant(added.start),
            added.len(),
            Mapping::anonymous(Prot::READ_WRITE),
        )?;

        let mut edits = Vec::new();
        let mut next_thunk = thunks.start;
        for (index, import) in (0..).zip(&imports) {
            let mut slot = import.slot;
            if self.move_jump_slots && !import.is_read_only {
                slot = slots.start + index * WORD;
                edits.extend(move_slot(import, slot, detours.start + index * JUMP_LEN, bias));
            }
            if self.pad_allocations
                && import.is_from_glibc
                && let Some(mut thunk) = padding::code_for(&import.name)
                && thunks.covers(Span::at(next_thunk, thunk.len() as u64 + JUMP_LEN))
            {
                thunk.extend(jump_via(next_thunk + thunk.len() as u64, slot));
                edits.push((import.stub, jump_to(import.stub, next_thunk).into()));
                let len = thunk.len() as u64;
                edits.push((next_thunk, thunk));
                next_thunk = next_thunk + len;
            } else if slot != import.slot {
                edits.push((import.stub, jump_via(import.stub, slot).into()));
            }
        }
        overwrite(machine, Span { start: elf.extent.start + bias, end }, &edits)?;
        machine.protect(Span { end: detours.end, ..thunks }, Prot(Prot::READ.0 | Prot::EXEC.0))?;
        Ok(added.end)
    }
}

type Edit = (Addr, Vec<u8>);

fn move_slot(import: &Import, to: Addr, detour: Addr, bias: u64) -> [Edit; 4] {
    [
        (to, import.unbound.to_le_bytes().into()),
        (import.relocation, (to - bias).0.to_le_bytes().into()),
        (import.slot, detour.0.to_le_bytes().into()),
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
