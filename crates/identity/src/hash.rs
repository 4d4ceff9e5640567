//! BLAKE3 of a whole file. The pieces of a large one are read and hashed side by side.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use rustix::io::{pread, retry_on_intr};

/// A power of two, so that each piece is a subtree of the hash.
pub const PIECE: u64 = 16 << 20;
/// Together they outrun a disk or a link. See journal/failures/same-command.md.
const MOST_THREADS: usize = 8;
const BUFFER_BYTES: usize = 256 << 10;

pub type Hash = [u8; 32];

/// It calls `open` for each piece, and stops at the first error.
pub fn hash<F: AsFd>(len: u64, open: impl Fn() -> io::Result<F> + Sync) -> io::Result<Hash> {
    if len <= PIECE {
        return Ok(read(open()?, 0, len)?.finalize().into());
    }
    let (count, next) = (len.div_ceil(PIECE), AtomicU64::new(0));
    let piece = |index: u64| {
        let (start, wanted) = (index * PIECE, PIECE.min(len - index * PIECE));
        match read(open()?, start, wanted)? {
            hasher if hasher.count() == wanted => Ok((index, hasher.finalize_non_root())),
            _ => Err(io::Error::from(ErrorKind::UnexpectedEof)),
        }
    };
    // In order, as the program most likely reads, so that the two share the page cache.
    let work = || {
        let indices = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let done: io::Result<Vec<_>> = indices.take_while(|it| *it < count).map(piece).collect();
        done.inspect_err(|_| next.store(count, Relaxed))
    };
    let threads = thread::available_parallelism()?.get().min(MOST_THREADS);
    let mut pieces = thread::scope(|scope| {
        let helpers = (1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, work));
        let helpers = Vec::from_iter(helpers);
        let own = work();
        let others = helpers.into_iter().map(|it| it.join().expect("a panic ends the process"));
        others.chain([own]).collect::<io::Result<Vec<_>>>()
    })?
    .concat();
    pieces.sort_unstable();
    let (left, right) = halves(&pieces);
    Ok(merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// It leaves the descriptor's offset alone.
fn read(file: impl AsFd, start: u64, most: u64) -> io::Result<blake3::Hasher> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), Vec::with_capacity(BUFFER_BYTES));
    hasher.set_input_offset(start);
    while hasher.count() < most {
        let (at, left) = (start + hasher.count(), most - hasher.count());
        buffer.clear();
        if retry_on_intr(|| pread(&file, rustix::buffer::spare_capacity(&mut buffer), at))? == 0 {
            break;
        }
        hasher.update(&buffer[..left.min(buffer.len() as u64) as usize]);
    }
    Ok(hasher)
}

fn halves(pieces: &[(u64, ChainingValue)]) -> (ChainingValue, ChainingValue) {
    let subtree = |pieces: &[(u64, ChainingValue)]| match pieces {
        [(_, only)] => *only,
        several => {
            let (left, right) = halves(several);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = pieces.split_at(pieces.len().next_power_of_two() / 2);
    (subtree(left), subtree(right))
}

#[test]
fn pieces_add_up_to_the_hash_of_the_whole() {
    let mut bytes = vec![0; 5 * PIECE as usize + 7];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut file = tempfile::tempfile().unwrap();
    io::Write::write_all(&mut file, &bytes).unwrap();
    for len in [5 * PIECE + 7, 4 * PIECE, 3 * PIECE - 1, PIECE + 1, PIECE, 1, 0] {
        file.set_len(len).unwrap();
        assert_eq!(blake3::hash(&bytes[..len as usize]), hash(len, || Ok(&file)).unwrap());
    }
    assert!(hash(2 * PIECE, || Ok(&file)).is_err());
}
