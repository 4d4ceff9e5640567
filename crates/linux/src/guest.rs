//! Typed copies to and from guest memory. Structs are declared with `zerocopy`.

use tessellate_types::{Addr, PAGE_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Errno, Machine};

impl dyn Machine + '_ {
    pub(crate) fn read_value<T: FromBytes + IntoBytes>(&mut self, from: Addr) -> Result<T, Errno> {
        let mut value = T::new_zeroed();
        self.read(from, value.as_mut_bytes())?;
        Ok(value)
    }

    /// `None` for a null pointer.
    pub(crate) fn read_optional<T: FromBytes + IntoBytes>(
        &mut self,
        from: Option<Addr>,
    ) -> Result<Option<T>, Errno> {
        from.map(|from| self.read_value(from)).transpose()
    }

    pub(crate) fn write_value<T>(&mut self, to: Addr, value: &T) -> Result<(), Errno>
    where
        T: IntoBytes + Immutable + ?Sized,
    {
        self.write(to, value.as_bytes())
    }

    /// Does nothing for a null pointer.
    pub(crate) fn write_optional<T>(&mut self, to: Option<Addr>, value: &T) -> Result<(), Errno>
    where
        T: IntoBytes + Immutable + ?Sized,
    {
        to.map_or(Ok(()), |to| self.write_value(to, value))
    }

    /// The caller bounds `len`, which the guest chose.
    pub(crate) fn read_bytes(&mut self, from: Addr, len: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; len];
        self.read(from, &mut bytes)?;
        Ok(bytes)
    }

    /// The bytes before the first NUL, or the first `limit` bytes if there is none among them.
    /// Touches no page beyond the string's last.
    pub(crate) fn read_string(&mut self, from: Addr, limit: usize) -> Result<Vec<u8>, Errno> {
        let mut string = Vec::new();
        while string.len() < limit {
            let next = from + string.len() as u64;
            let len = ((PAGE_SIZE - next.offset_in_page()) as usize).min(limit - string.len());
            let piece = self.read_bytes(next, len)?;
            let end = piece.iter().position(|&byte| byte == 0);
            string.extend(&piece[..end.unwrap_or(len)]);
            if end.is_some() {
                break;
            }
        }
        Ok(string)
    }

    pub(crate) fn read_path(&mut self, from: Addr) -> Result<Vec<u8>, Errno> {
        const PATH_MAX: usize = libc::PATH_MAX as usize;
        let path = self.read_string(from, PATH_MAX)?;
        if path.len() == PATH_MAX { Err(Errno::ENAMETOOLONG) } else { Ok(path) }
    }
}
