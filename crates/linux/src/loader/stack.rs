//! What a new program finds on its stack.

use tessellate_types::Addr;

use crate::Errno;

const WORD: u64 = 8;

/// Builds the top of a stack, downwards.
pub struct Stack {
    top: Addr,
    /// From the top down.
    reversed: Vec<u8>,
}

impl Stack {
    pub fn new(top: Addr) -> Stack {
        Stack { top, reversed: vec![0; WORD as usize] }
    }

    pub fn push(&mut self, bytes: &[u8]) -> u64 {
        self.reversed.extend(bytes.iter().rev());
        self.pointer().0
    }

    pub fn push_string(&mut self, string: &[u8]) -> u64 {
        self.push(&[0]);
        self.push(string)
    }

    /// The strings end up adjacent and in order, as programs that retitle themselves expect.
    pub fn push_strings(&mut self, strings: &[Vec<u8>]) -> Vec<u64> {
        let mut pointers: Vec<u64> = strings.iter().rev().map(|s| self.push_string(s)).collect();
        pointers.reverse();
        pointers
    }

    /// Adds the tables that lead to all the rest. Returns the stack pointer and what goes there.
    pub fn finish(mut self, args: &[u64], env: &[u64], auxiliary: &[[u64; 2]]) -> (Addr, Vec<u8>) {
        let end = [libc::AT_NULL, 0];
        let count = [args.len() as u64];
        let words = [&count, args, &[0], env, &[0], auxiliary.as_flattened(), &end].concat();
        let misalignment = (self.pointer() - words.len() as u64 * WORD).0 % 16;
        self.push(&vec![0; misalignment as usize]);
        self.push(&words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<u8>>());
        (self.pointer(), self.reversed.into_iter().rev().collect())
    }

    fn pointer(&self) -> Addr {
        self.top - self.reversed.len() as u64
    }
}

/// Applies Linux's limits on arguments and environment together.
pub fn check_size<'a>(
    strings: impl Iterator<Item = &'a Vec<u8>> + Clone,
    stack_limit: u64,
) -> Result<(), Errno> {
    const LONGEST_STRING: u64 = 128 << 10;
    let mut sizes = strings.map(|string| string.len() as u64 + 1);
    let total: u64 = sizes.clone().map(|size| size + WORD).sum();
    let fits = total <= (stack_limit / 4).clamp(LONGEST_STRING, 6 << 20);
    if fits && sizes.all(|size| size <= LONGEST_STRING) { Ok(()) } else { Err(Errno::E2BIG) }
}
