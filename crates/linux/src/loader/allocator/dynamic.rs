//! Reading the dynamic section of a mapped program or library.

use elf::abi;
use tessellate_types::Addr;

use super::WORD;
use crate::{Errno, Machine};

/// A bound on what a malformed file can make us read.
const MOST_DYNAMIC_ENTRIES: u64 = 4096;

/// The entries of a dynamic section.
pub struct Dynamic(Vec<(i64, u64)>);

impl Dynamic {
    pub fn read(machine: &mut dyn Machine, at: Addr) -> Result<Dynamic, Errno> {
        let mut entries = Vec::new();
        for entry in (0..MOST_DYNAMIC_ENTRIES).map(|index| at + index * 2 * WORD) {
            match word(machine, entry)? as i64 {
                abi::DT_NULL => break,
                tag => entries.push((tag, word(machine, entry + WORD)?)),
            }
        }
        Ok(Dynamic(entries))
    }

    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Zero if there is no such entry.
    pub fn value(&self, tag: i64) -> u64 {
        self.0.iter().find(|entry| entry.0 == tag).map_or(0, |entry| entry.1)
    }
}

fn word(machine: &mut dyn Machine, at: Addr) -> Result<u64, Errno> {
    let mut bytes = [0; WORD as usize];
    machine.read(at, &mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
