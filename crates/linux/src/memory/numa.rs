//! Memory policies, on a machine with one NUMA node, where they all come to the same thing.

use tessellate_types::{Addr, PAGE_SIZE};

use super::pages;
use crate::Errno;
use crate::context::{Context, SysResult};

pub fn get_mempolicy(
    cx: &mut Context,
    mode: Option<Addr>,
    nodes: Option<Addr>,
    mask_bits: u64,
    _addr: Addr,
    flags: u64,
) -> SysResult {
    const ALLOWED_NODES: u64 = 4;
    if flags > ALLOWED_NODES || (nodes.is_some() && !(1..=PAGE_SIZE * 8).contains(&mask_bits)) {
        return Err(Errno::EINVAL.into());
    }
    // Zero is both the default policy and the only node's number.
    cx.machine.write_optional(mode, &0_i32)?;
    if let Some(nodes) = nodes {
        // Linux takes the count to be one too many.
        let mut mask = vec![0_u64; (mask_bits - 1).div_ceil(64) as usize];
        if let Some(first) = mask.first_mut() {
            *first = (flags == ALLOWED_NODES).into();
        }
        cx.machine.write_value(nodes, &mask[..])?;
    }
    Ok(0)
}

pub fn set_mempolicy(_: &mut Context, mode: u32) -> SysResult {
    const FLAGS: u32 = 0b111 << 13;
    const LAST_POLICY: u32 = 6;
    if mode & !FLAGS <= LAST_POLICY { Ok(0) } else { Err(Errno::EINVAL.into()) }
}

pub fn mbind(cx: &mut Context, start: Addr, len: u64, mode: u32) -> SysResult {
    pages(start, len, Errno::EFAULT)?;
    set_mempolicy(cx, mode)
}
