//! Says why a file cannot be run, before anything is started for it.

use std::fmt;

use super::elf::{Elf, Header};
use super::script::Script;
use crate::Errno;

/// How much of the start of a file to give to [`check`].
pub const HEAD_LEN: usize = 4096;

/// Displays as a sentence about the file, to follow its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unloadable {
    NotAProgram,
    OtherMachine,
    NotLinked,
    Truncated,
    OutOfReach,
    Malformed(&'static str),
}

impl fmt::Display for Unloadable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Unloadable::NotAProgram => "not an ELF program or a #! script",
            Unloadable::OtherMachine => "not an x86-64 program",
            Unloadable::NotLinked => "an object file or a core dump, not a program",
            Unloadable::Truncated => "the program is truncated",
            Unloadable::OutOfReach => "linked at addresses that Tessellate cannot give it",
            Unloadable::Malformed(why) => return write!(f, "the program is damaged: {why}"),
        })
    }
}

impl std::error::Error for Unloadable {}

impl From<Unloadable> for Errno {
    fn from(_: Unloadable) -> Errno {
        Errno::ENOEXEC
    }
}

/// Judges a file by `head`, its first [`HEAD_LEN`] bytes or more, and its length.
///
/// It judges only what it can see: loading can still fail, say for want of an interpreter.
pub fn check(head: &[u8], file_len: u64) -> Result<(), Unloadable> {
    if let Some(script) = Script::parse(head) {
        return script.map(drop);
    }
    let header = Header::parse(head, file_len)?;
    match head.get(header.table.start as usize..header.table.end as usize) {
        Some(table) => Elf::parse(&header, table, file_len).map(drop),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn this_program() -> (Vec<u8>, u64) {
        let mut bytes = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        let len = bytes.len() as u64;
        bytes.truncate(HEAD_LEN);
        (bytes, len)
    }

    #[test]
    fn each_kind_of_wrong_file_is_named() {
        let (head, len) = this_program();
        let with = |at: usize, byte| check(&[&head[..at], &[byte], &head[at + 1..]].concat(), len);
        assert_eq!(check(&head, len), Ok(()));
        assert_eq!(check(b"#!/bin/sh\n", 10), Ok(()));
        assert_eq!(check(b"", 0), Err(Unloadable::NotAProgram));
        assert_eq!(check(b">read1\nACGT\n", 12), Err(Unloadable::NotAProgram));
        assert_eq!(with(4, 1), Err(Unloadable::OtherMachine), "32-bit");
        assert_eq!(with(18, 183), Err(Unloadable::OtherMachine), "ARM");
        assert_eq!(with(16, 1), Err(Unloadable::NotLinked));
        for len in [4, 63, 64, 200, HEAD_LEN] {
            assert_eq!(check(&head[..len], len as u64), Err(Unloadable::Truncated));
        }
    }

    #[test]
    fn no_value_in_any_field_makes_it_panic() {
        let (head, len) = this_program();
        let extremes = [0, 1, 4095, 1 << 46, 1 << 63, u64::MAX - 4095, u64::MAX];
        for (at, value) in (0..1024).flat_map(|at| extremes.map(|value| (at, value))) {
            let mut head = head.clone();
            head[at..at + 8].copy_from_slice(&value.to_le_bytes());
            for len in [0, len, u64::MAX] {
                let _ = check(&head, len);
            }
        }
    }
}
