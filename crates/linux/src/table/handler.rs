//! Lets a handler be a plain function of typed arguments.

use tessellate_types::{Addr, Tid};

use crate::context::{Context, SysResult};

/// A type that a register can be read as. Narrow types ignore the upper bits, as Linux does.
pub(crate) trait Argument {
    fn from_register(value: u64) -> Self;
}

macro_rules! arguments {
    ($($type:ty: $convert:expr,)*) => {$(
        impl Argument for $type {
            fn from_register(value: u64) -> $type {
                $convert(value)
            }
        }
    )*};
}

arguments! {
    u64: std::convert::identity,
    i64: |value| value as i64,
    usize: |value| value as usize,
    u32: |value| value as u32,
    i32: |value| value as i32,
    Addr: Addr,
    Tid: |value| Tid(value as i32),
}

/// A pointer that may be null.
impl Argument for Option<Addr> {
    fn from_register(value: u64) -> Option<Addr> {
        (value != 0).then_some(Addr(value))
    }
}

pub(crate) trait Handler<Arguments> {
    fn run(&self, cx: &mut Context) -> SysResult;
}

macro_rules! handler {
    ($($type:ident $index:literal)*) => {
        impl<Function, $($type: Argument),*> Handler<($($type,)*)> for Function
        where
            Function: Fn(&mut Context, $($type),*) -> SysResult,
        {
            fn run(&self, cx: &mut Context) -> SysResult {
                let _registers = cx.arguments();
                self(cx, $($type::from_register(_registers[$index])),*)
            }
        }
    };
}

handler!();
handler!(A 0);
handler!(A 0 B 1);
handler!(A 0 B 1 C 2);
handler!(A 0 B 1 C 2 D 3);
handler!(A 0 B 1 C 2 D 3 E 4);
handler!(A 0 B 1 C 2 D 3 E 4 F 5);
