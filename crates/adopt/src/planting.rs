//! Where the original keeps our code: in parts of its vDSO that nothing uses.
//!
//! The errand and the sequel end the padding, and the code for a failed call begins it. A thread may be cancelled while it finishes
//! a transfer, so that code needs an unwind table. Unwinders look only within the loaded segment,
//! whose last sections served the kernel at its start. The code goes there if it fits, and the
//! table's last entry is replaced by a longer one, in the padding.

use std::io;

use elf::ElfBytes;
use elf::endian::LittleEndian;
use tessellate_sys::frozen::{ERRAND, FAILED, REST, REST_FRAME, SEQUEL};

/// `.eh_frame_hdr` with a sorted table of 32-bit offsets.
const TABLE_FORM: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
/// A CIE from its version on: code by bytes, and 32-bit relative addresses.
const COMMON_FORM: &[u8] = b"\x01zR\0\x01\x78\x10\x01\x1b";
const SET_LOCATION: u8 = 0x01;

type Write = (usize, Vec<u8>);

/// Places are offsets in the vDSO.
pub struct Planting {
    pub errand: usize,
    pub rest: usize,
    pub sequel: usize,
    pub failed: usize,
    /// In the order in which it is safe to write them.
    pub writes: Vec<Write>,
    /// Where the writes at the end begin.
    padding: usize,
}

impl Planting {
    /// It gives the same places if an earlier attempt has made some of the writes.
    pub fn plan(image: &[u8]) -> Planting {
        let errand = image.len() - ERRAND.len();
        let sequel = errand - SEQUEL.len();
        let failed = end_of_headers(image).unwrap_or(image.len());
        let mut writes =
            vec![(errand, ERRAND.to_vec()), (sequel, SEQUEL.to_vec()), (failed, FAILED.to_vec())];
        let Some(rest) = spare_end(image) else {
            let rest = sequel - REST.len();
            writes.push((rest, REST.to_vec()));
            return Planting { errand, rest, sequel, failed, writes, padding: rest };
        };
        writes.push((rest, REST.to_vec()));
        let mut padding = sequel;
        if let Some([entry, link]) = longer_entry(image, rest, sequel) {
            padding = entry.0;
            writes.extend([entry, link]);
        }
        Planting { errand, rest, sequel, failed, writes, padding }
    }

    pub fn check(&self, image: &[u8]) -> io::Result<()> {
        let is_free = |(at, bytes): &Write| {
            let found = &image[*at..][..bytes.len()];
            *at < self.failed || found == bytes || found.iter().all(|&it| it == 0)
        };
        let has_room =
            self.failed + FAILED.len() <= self.padding && self.writes.iter().all(is_free);
        has_room.then_some(()).ok_or_else(|| io::Error::other("its vDSO has no room left"))
    }
}

/// Those of the sections, which the padding follows.
fn end_of_headers(image: &[u8]) -> Option<usize> {
    let header = ElfBytes::<LittleEndian>::minimal_parse(image).ok()?.ehdr;
    Some(header.e_shoff as usize + usize::from(header.e_shnum) * usize::from(header.e_shentsize))
}

fn section(image: &[u8], name: &str) -> Option<std::ops::Range<usize>> {
    let elf = ElfBytes::<LittleEndian>::minimal_parse(image).ok()?;
    let header = elf.section_header_by_name(name).ok()??;
    Some(header.sh_offset as usize..(header.sh_offset + header.sh_size) as usize)
}

/// The kernel's list of patches for other processors, which it has long since applied.
fn spare_end(image: &[u8]) -> Option<usize> {
    let list = section(image, ".altinstructions")?;
    let patches = section(image, ".altinstr_replacement").filter(|it| it.start == list.end);
    let end = patches.map_or(list.end, |it| it.end);
    (list.start + REST.len() <= end).then_some(list.start)
}

/// An FDE for the last function and the code at `rest`, placed before `limit`, and the write
/// that puts it in the table. `None` if the table has it already, or we cannot.
fn longer_entry(image: &[u8], rest: usize, limit: usize) -> Option<[Write; 2]> {
    let word = |at: usize| Some(i32::from_le_bytes(*image.get(at..)?.first_chunk()?) as isize);
    let distance = |to: usize, from: usize| (to.wrapping_sub(from) as u32).to_le_bytes();
    let table = section(image, ".eh_frame_hdr")?.start;
    image.get(table..)?.starts_with(&TABLE_FORM).then_some(())?;
    let slot = table + 8 + 8 * usize::try_from(word(table + 8)?).ok()?;
    let function = table.checked_add_signed(word(slot - 4)?)?;
    let old = table.checked_add_signed(word(slot)?)?;
    let common = (old + 4).checked_add_signed(-word(old + 4)?)?;
    let ends_before = function.checked_add_signed(word(old + 12)?)? <= rest;
    (ends_before && image.get(common + 8..)?.starts_with(COMMON_FORM)).then_some(())?;

    let old_rules = image.get(old + 16..(old + 4).checked_add_signed(word(old)?)?)?;
    let len = (16 + old_rules.len() + 5 + REST_FRAME.len()).next_multiple_of(8);
    let at = limit.checked_sub(len)? & !7;
    let location = distance(rest, at + 16 + old_rules.len() + 1);
    let head = [
        distance(len, 4),
        distance(at + 4, common),
        distance(function, at + 8),
        distance(rest + REST.len(), function),
    ];
    let mut entry =
        [head.as_flattened(), old_rules, &[SET_LOCATION], &location, REST_FRAME].concat();
    entry.resize(len, 0);
    let is_free = image[at..limit].iter().all(|&it| it == 0) || image[at..].starts_with(&entry);
    is_free.then(|| [(at, entry), (slot, distance(at, table).to_vec())])
}
