//! Room for the bytes of pages on their way, which is used again and again.

use std::mem;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use crossbeam_queue::ArrayQueue;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessellate_types::{Extent, PAGE_SIZE};

/// For the single pages and slices of one poll, and for the extents that are ahead of a scan.
static POOLS: LazyLock<[Pool; 3]> = LazyLock::new(|| {
    [Pool::new(PAGE_SIZE, 256), Pool::new(4 * PAGE_SIZE, 128), Pool::new(Extent::SIZE, 16)]
});

struct Pool {
    size: usize,
    free: ArrayQueue<Vec<u8>>,
}

impl Pool {
    fn new(size: u64, most: usize) -> Pool {
        Pool { size: size as usize, free: ArrayQueue::new(most) }
    }
}

#[derive(Default)]
pub struct Buffer {
    room: Vec<u8>,
    len: usize,
}

impl Buffer {
    /// Its bytes are left from its last use.
    pub fn of_len(len: usize) -> Buffer {
        // A packed page may be very short.
        let least = if len > 0 { len.max(PAGE_SIZE as usize) } else { 0 };
        let room = match POOLS.iter().find(|pool| (pool.size / 2..=pool.size).contains(&least)) {
            Some(pool) => pool.free.pop().unwrap_or_else(|| vec![0; pool.size]),
            None => vec![0; len],
        };
        Buffer { room, len }
    }

    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = POOLS.iter().find(|pool| pool.size == self.room.len()) {
            // If the pool is full, it is freed.
            let _ = pool.free.push(mem::take(&mut self.room));
        }
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(room: Vec<u8>) -> Buffer {
        Buffer { len: room.len(), room }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room[..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.room[..self.len]
    }
}

impl Serialize for Buffer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Buffer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Buffer, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let mut buffer = Buffer::of_len(bytes.len());
        buffer.copy_from_slice(bytes);
        Ok(buffer)
    }
}
