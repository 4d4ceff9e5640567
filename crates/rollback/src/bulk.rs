//! The way to the stores, for the bytes that an image only refers to.

use std::io;

use tessellate_types::Block;

/// Where a cut puts its bulk.
pub trait Sink {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block>;
}

pub trait Source {
    /// Exactly the bytes that were appended, or an error.
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>>;
}
