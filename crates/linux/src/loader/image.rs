//! An ELF file, from opening it to mapping it.

use std::ops::Range;

use tessellate_types::{Addr, Backing, FileId, Mapping, Prot, Span};

use super::HEAD_LEN;
use super::elf::{Elf, Header, Segment};
use crate::calls::{Caller, Fd};
use crate::{Errno, Machine, Place, files};

/// A file that the caller may execute, briefly open.
pub struct Opened<'a> {
    machine: &'a mut dyn Machine,
    caller: Caller,
    fd: Fd,
    len: u64,
    pub head: Vec<u8>,
}

/// A checked ELF file, which can be mapped after its descriptor has closed.
#[derive(Debug)]
pub struct Image {
    pub elf: Elf,
    pub interpreter: Option<Vec<u8>>,
    file: FileId,
}

impl<'a> Opened<'a> {
    pub fn new(machine: &'a mut dyn Machine, caller: Caller, path: &[u8]) -> Result<Self, Errno> {
        files::access(machine, caller, path, libc::X_OK)?;
        let fd = files::open(machine, caller, path)?;
        let mut opened = Opened { machine, caller, fd, len: 0, head: Vec::new() };
        let status = files::status(opened.machine, caller, fd)?;
        if status.mode & libc::S_IFMT != libc::S_IFREG {
            return Err(Errno::EACCES);
        }
        opened.len = status.size;
        opened.head =
            files::pread(opened.machine, caller, fd, 0, status.size.min(HEAD_LEN as u64))?;
        Ok(opened)
    }

    pub fn into_image(mut self) -> Result<Image, Errno> {
        let header = Header::parse(&self.head, self.len)?;
        let elf = Elf::parse(&header, &self.read(&header.table)?, self.len)?;
        let interpreter = elf.interpreter.as_ref().map(|at| self.read_string(at)).transpose()?;
        let mapped = files::map(self.machine, self.caller, self.fd, false, true, 0)?;
        Ok(Image { elf, interpreter, file: mapped.file.ok_or(Errno::EACCES)? })
    }

    fn read(&mut self, range: &Range<u64>) -> Result<Vec<u8>, Errno> {
        if let Some(bytes) = self.head.get(range.start as usize..range.end as usize) {
            return Ok(bytes.to_vec());
        }
        let len = range.end - range.start;
        let bytes = files::pread(self.machine, self.caller, self.fd, range.start, len)?;
        if bytes.len() as u64 == len { Ok(bytes) } else { Err(Errno::EIO) }
    }

    fn read_string(&mut self, range: &Range<u64>) -> Result<Vec<u8>, Errno> {
        let mut bytes = self.read(range)?;
        bytes.truncate(bytes.iter().position(|&byte| byte == 0).ok_or(Errno::ENOEXEC)?);
        Ok(bytes)
    }
}

impl Drop for Opened<'_> {
    fn drop(&mut self) {
        // Nothing was written, so nothing can be lost.
        let _ = files::close(self.machine, self.caller, self.fd);
    }
}

impl Image {
    /// Maps it, at `place` if it is relocatable, and returns what to add to its addresses.
    pub fn map(&self, machine: &mut dyn Machine, place: Place) -> Result<u64, Errno> {
        let Elf { relocatable, extent, segments, .. } = &self.elf;
        let place = if *relocatable { place } else { Place::Vacant(extent.start) };
        let start = machine.map(place, extent.len(), Mapping::anonymous(Prot::NONE))?;
        let bias = start.0.wrapping_sub(extent.start.0);
        // That only found room. As on Linux, the gaps between segments stay unmapped.
        machine.unmap(Span::at(start, extent.len()));
        segments.iter().try_for_each(|segment| self.map_segment(machine, segment, bias))?;
        Ok(bias)
    }

    fn map_segment(
        &self,
        machine: &mut dyn Machine,
        segment: &Segment,
        bias: u64,
    ) -> Result<(), Errno> {
        let Segment { memory, file, prot } = segment;
        let memory = Span::at(memory.start + bias, memory.len());
        let content = Span::at(memory.start, file.end - file.start);
        let mut zeroes = memory.page_aligned();
        let plain = Mapping::anonymous(*prot);

        if !content.is_empty() {
            let pages = content.page_aligned();
            let offset = file.start - content.start.offset_in_page();
            let backing = Backing::File { file: self.file, offset };
            let mapping = Mapping { backing, ..plain };
            machine.map(Place::Over(pages.start), pages.len(), mapping)?;
            if content.end < memory.end {
                clear_rest_of_page(machine, content.end, *prot)?;
            }
            zeroes.start = pages.end;
        }
        if !zeroes.is_empty() {
            machine.map(Place::Over(zeroes.start), zeroes.len(), plain)?;
        }
        Ok(())
    }
}

/// The whole rest of it, even past the segment: glibc's loader allocates from there.
fn clear_rest_of_page(machine: &mut dyn Machine, from: Addr, prot: Prot) -> Result<(), Errno> {
    if from.is_page_aligned() {
        return Ok(());
    }
    machine.protect(from.page().span(), Prot::READ_WRITE)?;
    machine.write(from, &vec![0; (from.page_ceil() - from) as usize])?;
    machine.protect(from.page().span(), prot)
}
