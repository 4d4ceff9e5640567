//! The guest memory that one read or write names.

use tessellate_types::{Addr, PAGE_SIZE, Span};

use crate::{Errno, Machine};

/// Linux moves no more than this in one call.
pub const MOST_BYTES: u64 = 0x7fff_f000;
const MOST_VECTORS: usize = 1024;
/// Buffers may lie on many nodes, so they are asked for this far ahead,
const AHEAD_BYTES: u64 = 4 << 20;
/// unless there are as few as a C library's streams write.
const FEW_VECTORS: usize = 2;

pub struct Buffers(Vec<Span>);

impl Buffers {
    pub fn one(start: Addr, len: u64) -> Buffers {
        Buffers(vec![Span::at(start, len)])
    }

    /// From an array of `struct iovec`.
    pub fn vector(machine: &mut dyn Machine, array: Addr, count: usize) -> Result<Buffers, Errno> {
        if count > MOST_VECTORS {
            return Err(Errno::EINVAL);
        }
        let mut vectors = vec![[0_u64; 2]; count];
        machine.read(array, zerocopy::IntoBytes::as_mut_bytes(&mut vectors[..]))?;
        let span = |[start, len]: [u64; 2]| match i64::try_from(len) {
            Ok(_) => Ok(Span::at(Addr(start), len.min(MOST_BYTES))),
            Err(_) => Err(Errno::EINVAL),
        };
        vectors.into_iter().map(span).collect::<Result<_, _>>().map(Buffers)
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|span| span.len()).sum::<u64>().min(MOST_BYTES)
    }

    /// Up to `len` bytes, after the first `skip`. Short if it meets a page that cannot be read.
    pub fn gather(&self, machine: &mut dyn Machine, skip: u64, len: u64) -> Vec<u8> {
        if self.0.len() > FEW_VECTORS || self.len() > len {
            let (start, mut spans) = (if skip == 0 { 0 } else { skip + AHEAD_BYTES }, Vec::new());
            self.copy(start, skip + len + AHEAD_BYTES - start, |span, _| {
                spans.push(span);
                Ok(())
            });
            machine.expect_reads(&spans);
        }
        let mut bytes = vec![0; len as usize];
        let read = self.copy(skip, len, |span, at| {
            machine.read(span.start, &mut bytes[at..at + span.len() as usize])
        });
        bytes.truncate(read);
        bytes
    }

    /// Stores `bytes` after the first `skip`, and says how many came before a bad page.
    pub fn scatter(&self, machine: &mut dyn Machine, skip: u64, bytes: &[u8]) -> usize {
        self.copy(skip, bytes.len() as u64, |span, at| {
            machine.write(span.start, &bytes[at..at + span.len() as usize])
        })
    }

    /// Gives `access` each piece, and the number of bytes before it.
    fn copy(
        &self,
        mut skip: u64,
        len: u64,
        mut access: impl FnMut(Span, usize) -> Result<(), Errno>,
    ) -> usize {
        let mut done = 0;
        for buffer in &self.0 {
            let skipped = skip.min(buffer.len());
            skip -= skipped;
            let piece = Span::at(buffer.start + skipped, len - done as u64).intersect(*buffer);
            if piece.is_empty() || access(piece, done).is_ok() {
                done += piece.len() as usize;
                continue;
            }
            // Go over it again, to find out how far it is good.
            for start in (piece.start.page_floor().0..piece.end.0).step_by(PAGE_SIZE as usize) {
                let page = Span::at(Addr(start), PAGE_SIZE).intersect(piece);
                if access(page, done).is_err() {
                    return done;
                }
                done += page.len() as usize;
            }
        }
        done
    }
}
