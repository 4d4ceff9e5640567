//! A file's content is saved and compared in blocks, and its holes are skipped.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, seek};

/// A manifest spends about 60 bytes on each.
pub const BLOCK: u64 = 256 << 10;

pub fn blocks_of(bytes: Range<u64>) -> Option<Range<u64>> {
    (!bytes.is_empty()).then(|| bytes.start / BLOCK..bytes.end.div_ceil(BLOCK))
}

pub fn block_len(index: u64, file_len: u64) -> usize {
    BLOCK.min(file_len - index * BLOCK) as usize
}

/// The first block from `index` on that may hold data.
pub fn skip_holes(file: &File, index: u64) -> u64 {
    let data = match seek(file, SeekFrom::Data(index * BLOCK)) {
        Err(rustix::io::Errno::NXIO) => file.metadata().map_or(0, |it| it.len()),
        found => found.unwrap_or(0),
    };
    index.max(data / BLOCK)
}

/// Passes on each block of the first `len` bytes that is not all zeroes.
pub fn each_block_with_data(
    file: &File,
    len: u64,
    mut take: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut index = skip_holes(file, 0);
    while index < len.div_ceil(BLOCK) {
        let bytes = read_block(file, index, len)?;
        if bytes.iter().any(|&byte| byte != 0) {
            take(index, &bytes)?;
        }
        index = skip_holes(file, index + 1);
    }
    Ok(())
}

pub fn read_block(file: &File, index: u64, file_len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; block_len(index, file_len)];
    file.read_exact_at(&mut bytes, index * BLOCK)?;
    Ok(bytes)
}
